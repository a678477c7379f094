# A second reading of the tests that changed after 0.4.0

A model that wrote none of the changes read them, from 32fab7040 to 3ad403aa, beside the contract and the promises. It ran nothing, so what a test lets through is reasoned, and was not shown with a planted bug.

## Looser, and not justified

The first three, and `FakeDisk.warn`, have since been restored as the table says. The last is now [N7022](bugs/N7022-a-clients-first-short-wait-is-a-gap.md). **`RefusedPostsTest` has not been restored.**

| Test | What it now lets through | The smallest change that restores it |
|---|---|---|
| `KafkaFaultsTest.aFrozenBrokerWithNoReplicaHoldsUpNoAlert`, a fault test | It waits 90 s for the alert, where it waited 9 s. The bug that it was written for made alerts 21 s late. A hold-up that ends at one of the command's own timeouts, of 5 or 15 s, passes. P18 forbids that | Keep the broker that is never given up, which is stricter. Demand the violation within 9 s of the hold again |
| `KafkaTest.everyCommittedRecordCountsOnceThroughKillsAndRebalances`, a fault test | A takeover takes about 6 s. That outlasted the delay and the deadline together (5 s), and no longer does (16 s). A successor that promises before it has read its backlog makes no record late, and passes (P79, P404) | Give this case `--max-delay=4s` again, or keep its partitions unread for over 16 s |
| `DebeziumTest`, the broker's round, a fault test | The connector's outage grew with the limits, but the broker is still restarted at once. Its outage had to last 5 s to matter, and now 20 s. Rules that do not wait for a missing broker pass (P404, P429). The round in which Postgres crashes was not lengthened either, but has no hold open across it | Sleep 20 s before `restartFirst()`, as for the connector |
| `RefusedPostsTest`: a wrong parameter, two malformed addresses, and `aConnectionThatClosesWithinAHeadLeavesNoGap` | The first three accept a `delayed` gap for all keys on any run, stalled or not. The last posts only on arrival, so it cannot see such a gap, though its name denies one. One bad request could put every posted key in doubt (P32, P66). The simulator's case does not go through HTTP | Post the last case's orders without `on_arrival`. In all four, excuse `delayed` only if the test itself saw a stall: a 429, a 503, or an answer or a pause of over 1 s |
| `FakeDisk.warn`, in every simulation that flips a bit | After one flip in any file, that disk ignores every warning about tiles for good. One is "other rows than were written … Report this bug", which no flip explains | After a flip, excuse only the warning that ends with "now mended" |
| `PagerDutyTest.aResolutionEndsOnlyEarlierViolations` | It no longer has a violation that comes after its resolution (P638). `ResolutionRepeaterTest` tests the repeater alone, and no test was found that needs `Couriers` to start it. Such a page could stay open for good | Add the old order as a case: store the resolution, then both violations, step the repeater, and send what it stored. Have `CouriersTest` await one repeat. Done, as `alsoThoseThatAreStoredAfterIt`, and on real nodes in `EndingsTest` |
| The script for a short `waited_ms` and other keys | It allows a `late` gap for a client's first wait of 950 ms. P674 says that a wait under 1 s makes no gap. The new second wait of 999 ms is a gain | Keep the original as well, as a known failure, with a row in the known issues until it passes |

## Looser or different, but right by the promises

| Test | Why |
|---|---|
| `LocalFaultsTest`, a fault test | Nobody can wait for a source before its first contact, and `delayed` gaps are for types that have been posted. The checker is stricter: it has lost an excuse, and its own test has two more cases. A type's very first post no longer meets a fault on real nodes. `DelayedPostsTest.norDoesTheFirstPostOfItsType` has it in the simulator. No sentence was found in the manual that says a type's first post may be late, or that announcing it helps: one should be added |
| `KafkaTest`'s other cases, `OtlpTest`, and `DebeziumTest`'s connector round | The delay is the operator's statement, and the verdicts are the same. The open transaction still outlasts delay and deadline by 0.5 s, and the connector's outage outlasts them too |
| `NotificationsTest` | Delivery is at least once (P52), and a verdict behind a storm may be only counted. The count after the failover is now exact. A repeat with no failover passes, and so no longer shows here |
| `RefusedPostsTest`'s other cases, `OpenNowTest`, `EndingsTest`, `FeedNamesTest`, two cases of `RunningClusterTest` | A stall is rightly a gap for posts without times. The verdicts demanded are the same, and other tests keep such posts |
| `Described.post` | A 429 or 503 is an allowed answer (P63, P72), and no test expects one through it. A needless one on a healthy cluster now passes unseen |
| `RelayCallsTest` | The assertions are the same. The real timeouts of 1.5 and 0.5 s are no longer in play, and no promise names them |
| `AlertmanagerTest.anEndingResolvesItsViolationsAlertAndNoOther`, and the script for many endings | P644 sets no time, and the changelog tells of the wait. The last checks are the same, and a new case has the default interval |
| `ShareOfMemoryTest`, rules that share the memory evenly | The old case demanded what P225 lists as a known issue. The new one is exact, and another guards against a needless suspension. P225 still says three quarters, and P64 and P90 gain a case of their caveat: add a row |
| `RepeatedRecordsTest`, a line with no time | It could count twice (P726). It is now a gap, as the changelog says. The check is still exact |
| `PartitionTest`, other tables | The command refuses more than P711 asks, and loses nothing. Two names are tested, where one was |
| The script for an unreadable pattern | It accepts only a refusal that names the line and the field, as the contract demands for a missing field. The control may not be refused |

## As strict, or stricter

| Test | Note |
|---|---|
| `KafkaFaultsTest`'s other cases, `ClientsTest`, `EmitterCasesTest` | They wait for every shard, where they slept or did not wait |
| `ClientCasesTest` | An audit shows every loss that the timer showed, and it waits for every shard |
| `BacktestTest`, `OldFolderScenario`, `LinksTest`, `ConsoleDoubtTest` | The same assertions. `RunningClusterTest` also has a source wait of 10 minutes now, which excuses nothing |
| `NodeRehearsalTest` | Stricter: eight played seconds, where it could play on until a violation |
| `OldDataFoldersTest` | One more release. Three refusals moved to level 4, and are still tested. P773 names none of them |
| `PagerDutyTest`'s `send` and its storm | They act as a courier does, and the count of 22 is still exact |
| `TileSetTest`, `TilesTest` | The old assertions stand for damage beyond mending, and new cases have the single bit |
| `LaneTest`, `OwnTimesTest` | The same assertions, on sources that P203 lets be retired so |
| `OtlpTest`'s two IDs, `RowChangeTest`, `ExportHandlerTest` with `PartsOfMembersTest` | Fixtures were mended, a new demand has its own test, and P729's reading moved with more cases |
| `LogRig`, `FakeDisk`'s reserve | No assertion changed, and the product's own budget now decides |
| The script for two flipped bits | Only a race in its own listing was mended |
| The new cases in `RingStoreTest` and `SmallDisksTest` | No older check was loosened, but each was narrowed after it failed. The second keeps its failing form as a known bug. The first does not, so nothing bounds the bytes of tiles' indexes there (8 MB, on a budget of 4 MiB). The case before it allows 9 MiB, and this one could too |

## Read by the models that attacked the fixes

`LogFaultsPropertyTest` was among these, and has been [restored](log-files.md#what-the-fault-test-found-in-this-design).

| Test | What it now lets through |
|---|---|
| `SilentClientsTest.oneLostProbeIsWaitedForAndIsNoGap` | A wait of 4.4 s, where it allowed 2.4. That is the cost of N6958's fix |
| The reference interpreter | It copies the engine's rule for look-ups across an edit, so it cannot see what is left of N6956 |
| The simulator's proxy | It no longer repeats the posts of numbered clients that state waits, since five seeds failed on a documented gap. It should repeat them, and the oracle allow that gap |
| The outside check of lists of instances | It owes an instance only up to the first page's `as_of`, as the manual has said since N6058 |
| `LoggedOverflowsTest` | Its old cases are as strict. No unit test needs `GapPool` to call `sourceFor` |

## The work on catching up

A model read what the others changed from 6464c5bd on, as it arrived, with the product's code. It ran the [record check and fresh seeds](behind-changes-nothing.md) on several of the builds.
Its own changes are marked, and had no second reader.

### Found in the product

| Change | Finding | Now |
|---|---|---|
| Sources of a crowded lane sit out the silence of both its nodes | A source that was only cut off from those two found its detour late. Alerts took 19.8 s where they had taken 4.8, and a source wait of 15 s made a false `silent` gap | The gap is fixed, with `CutOffFromAPairTest`. Such alerts still come later than they did, as the manual says |
| A slower pace for a backlog that yields | It broke P646's bound | Three times real time, and never with posted types |
| A paused twin took no copy while its leader was late | It could trail without limit, against P653 | It takes one at three minutes |
| Admission was updated after the entry's end | A disk that had just filled let the frontier move once more. `PostedBridgesTest` failed in CI | Updated before as well |
| New logs are placed by count | Five nodes on one machine got the verdict log on two of their three voters. `LostVerdictsTest` failed in CI, since no controller was left to give them up | Ties are broken away from voters, where two nodes or more do not vote. The first form did so in any cluster, and failed `OutagesTest.whatAWrongVouchLosesBlamesNobody`, whose lost node then held a copy of that log. Both tests are unchanged, and **both rest on a placement that nothing promises** |

The reader found no fault in the shorter wait for newcomers. Its author then saw it make a false violation on real processes ([N8004](bugs/N8004-a-short-wait-left-a-new-agent-late.md)), and took it out. It also missed the livelock of two copies that borrow room in stages, which another model found (N8300).

### Changed tests

| Test | Finding |
|---|---|
| `SieveIsInvisibleTest` | **Looser in one way.** It reshuffles at most 500 times at one cut, since some fresh cases walked at random for minutes, before these changes too. A rule that could not get on under endless reshuffling would pass |
| `SlowNodeTest`, the new case with many sources | Its limit was first set to 2.1 s after a failure. It now compares with a node that is evicted. Both miss 2 s |
| `BacklogTest`, the new case of a twin that trails | Changed with the product, to demand two transfers |
| `TileSetTest` | Three checks of layers, which are gone, were replaced by checks as strict |
| `ScoutDutyTest` | One case moved to `FirstCopiesTest` |
| `HeapOfPassesTest`, `WideBoundsTest`, `SketchesTest` | New inputs, so that they still reach their paths. The same assertions. `SketchesTest` has a new known bug, N7902 |
| `RacingShards` | It waits for room, as a copy does |
| `BacklogTest`, `SmallDisksTest` | Stricter: three cases are no longer expected to fail, one by the reader's own fix. What is left of N7305 has a new case |
| `BornInAStallTest`, which is new | Its limit went from 2 s to 4 s, and its cases of lost calls went, with the shorter wait. Its verdict checks are the same |
| `PlanterTest` | One more assertion |
| `PortTest` | A new case came and went with its mechanism |
| `FitnessReviewTest`, `BalancerTest`, `LaneLevellerTest`, `SlowNodeTest`'s old cases, `StalledClusterTest`, `TimeScanTest`, `ProtocolTest`, and the fakes | New arguments or shared helpers. No assertion changed |
| The record check of lists of instances (the reader's own) | It owes an instance only up to the first page's `as_of`, as the manual says. It now also refuses a row from after that |
