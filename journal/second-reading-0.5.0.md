# A second reading of the tests that changed after 0.4.0

A model that wrote none of the changes read them, from 32fab7040 to 3ad403aa, beside the contract and the promises. It ran nothing, so what a test lets through is reasoned, and was not shown with a planted bug.

## Looser, and not justified

The first three, and `FakeDisk.warn`, have since been restored as the table says. The last is now [N7022](bugs/N7022-a-clients-first-short-wait-is-a-gap.md). `RefusedPostsTest` was [restored later](#checks-that-were-still-looser).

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
| The simulator's proxy | It had stopped repeating the posts of numbered clients that state waits, since five seeds failed on a documented gap. It repeats them again. The oracle allows that gap only if the last post taken from that client is a second old |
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

## Checks that were still looser

One model changed these, and another read them.

| Check | Now |
|---|---|
| `RefusedPostsTest` | A `delayed` gap is excused only after a stall that the test saw itself. The connection that is cut follows a post without times, so such a gap would show. In a run without `shake`, no case was excused, and a planted gap failed it |
| `SilentClientsTest` | It demands the manual's 4.4 s, which found [N8650](bugs/N8650-the-wait-for-a-lost-probe-overran.md). That file says why 2.4 s cannot come back |
| `VanishingSources` | It forces a dismissal only after the 400 that says there is no such gap |
| `SlowNodeTest` | Its one case has 6 s again, as its neighbours do. Of 20 seeds, one takes 6.55 s and the others at most 5.05 s, so a change of history may fail it by chance |
| `UpAndNodeTest` | The exit status and the node with no map had been restored already. The cancelled drain no longer skips itself: a cancel that is taken must keep the node, and one that is refused must let the command succeed |
| `FieldsAsSentTest` | At level 2, a gap needs another text that the line does not fit, or that has another type for the field. A number may reach a `text` only if another text has that field as a `key`. **That value is still excused**, until the level is raised |
| `LookupsPropertyTest` | A true violation from before every late event must stand. This failed once, because the test moved two like events to one place and then took them for one. A later one may be withdrawn, since a late event's fields are not known |
| `EditsAndMemoryTest` | **Not restored.** Its bound is still 12 KiB, about 1,000 bytes a version more than before. Three runs in one JVM measured 11,876, 11,221 and 10,960, so the product would fail the old one |
| `EditsKeepTheirPromiseTest` | Left. The edits that it skips cannot reach a cluster, and over half must be taken |
| `LostVerdictsTest` | It looks up the voters, and overrides them first if most were lost. Five nodes do not reach that branch today. A copy with four did, and passed |
| `OutagesTest.whatAWrongVouchLosesBlamesNobody` | It looks up what else the lost node held, and vouches for its partners. It now loses either node, which found [N8651](bugs/N8651-a-wrong-vouch-blamed-before-its-gap.md). A copy of it also passed on the lane that shares its nodes with the verdict log |

That model also changed two fault tests after they had failed in CI: [the fault check's mass losses](bugs/N8652-the-fault-check-doubted-a-true-mass-loss.md), and `KafkaTest`'s [wait for a silent partition](bugs/N7102-tests-that-counted-on-a-quick-machine.md).
The first now believes a stretch that ends when a full buffer gets room. The second at first let a takeover of 26 to 90 s pass, which its reader refused. It now demands those 26 s of each takeover, and leaves out only the last command's start, up to its "ready".

## The fixes after e1f756ab

A model that wrote none of them read every change to an older test or oracle, up to a701cdee. It read the differences, and planted no bugs.

### Looser, and since restored by their authors

| Test | What it let through |
|---|---|
| `PagerDutyTest.aTroubleThatAnotherNodeHasTriggeredIsResolved` | It counted only triggers, so a repeat that resolved the trouble passed |
| `LogFaultsPropertyTest` | Every log was written to before the check, so a line that came only after a later one passed. That write is now only for an empty log whose writer may be hidden. Otherwise it is stricter: no line may come after its promise, in twice the seeds and rounds |
| `PartitionTest` | The cases that guessed at holes from a topic's settings went with the guess, and none had a broker that does not answer. One does now, and `KafkaFaultsTest` has a real cleaner |
| The simulator's `SourceFaults` | A time of death could be later than the truth, by all that the host had slept |

### Different, and right by the promises

| Test | Why |
|---|---|
| The oracle's `UnsureWindows` | It demands no violation after a sum that overflows only if an event at its window's edge is inside. The clocks allow that, and the instance is then frozen. It does not ask whether the line's state can be reached, so it is a little wider than the engine |
| `RuleHistory`, `MissJudge` and the reference interpreter | A changed rule inherits its look-ups, and the interpreter no longer copies the engine's guess. But `RuleHistory` asks the product whether a rule inherits, so only `ChangedLookupsPropertyTest` and `InheritedLookupsTest` can show a wrong "no" |
| The simulator's proxy | It repeats the posts of numbered clients that state waits again, and allows the documented gap only where the client's last taken post is a second old |
| The record check of resolutions | It allows one identical copy for each violation that was stored after its resolution, as the manual says. It does not demand that copy |
| `EditedLookupsTest` | The old text ends sooner. The verdicts are the same, and one known bug passes |
| `AlertmanagerTest` | Each reminder waits until the status page has been read. A new case has one that hangs |
| `ClientRelayTest` | Its old cases wait an hour for a good reading, as the product used to. A new case has the default |
| `EditsAndMemoryTest` | It sums live objects, and no longer dead space too. The bound is the same |
| `FakeDisk`'s tiles | A write in place needs no room, as `TileDiskTest` shows of a real disk |
| `BornInAStallTest` | The 2 s and the cases of lost calls belonged to a shorter wait, which was never released. Its newcomers may now take 2.5 s, which is stricter, and the one verdict is exact |
| `TwoBorrowersTest` | It bounds the turns, and demands that both have waited at once. Its rule cannot fail, so its check for violations proves nothing: it tests progress alone |

### As strict, or stricter

Several cases are no longer expected to fail. `OldDismissalsTest`'s has a bound of 400, where it had 10,000. `LogFilesTest` and `PostLeasesTest` keep what is left of N7406 and N951 as new cases that are. Two seeds have lost their excuses.
All other changes are new cases, new arguments or shared helpers.

## Changes that had been missed

A model that wrote none of them read these, from e1f756ab to 118eb36e. It planted no bugs.

| Test | Finding |
|---|---|
| `BacklogInStatusTest`, `RuleSharesTest`, `OneWideEventTest`, `ProcessTest` | New cases and shared helpers. The old cases have the same inputs and assertions |
| `DoubtInTurnsTest` | Stricter: one case is no longer expected to fail |
| `PileTest` | An edit now takes turns, so the test runs it to its end. The assertions are the same |
| `KeptEventsTest` | Stricter: the events that a damaged backtest plays are now counted |
| `SecuredClusterTest` | One more assertion before a token is typed |
| `KafkaTest` | The source wait of 10 minutes excuses only the last command's start. A partition that stays silent holds its verdicts back, and so fails the test |
| `SieveIsInvisibleTest` | Left. The product moves no instances at random, so endless reshuffling at one cut is no state that it can be in. Every comparison is as exact |

## The simulator's checks, after the last sweep

A model that wrote none of them read these at 3249a9187.

| Check | Finding |
|---|---|
| `TrueTrace`, for [N8804](bugs/N8804-the-oracle-lacked-an-ignored-late-event.md) | Sound |
| `BacktestJudge`, for [N8800](bugs/N8800-a-drain-drops-a-cut-off-nodes-events.md) | Sound |
| `RuleJudge`, for [S5](bugs/S5-loosened-oracles.md) | Sound, and stricter |
| `Strain`, for [N8805](bugs/N8805-the-oracle-demanded-a-trim-inside-a-delivery.md) | It demanded nothing of a lane if one delivery spanned its whole backlog. Each lane's trim must now also advance |
| [N8808](bugs/N8808-a-window-that-may-have-been-zero-divides.md), read later | The product's change is sound. `UnsureWindows.mayDivideByZero` is right for a divisor with no guard, and wider than the engine for one with a guard. Only `IndirectDoubtTest` holds those |

## The last fixes

A model that wrote none of them read these changes to existing tests. It planted no bugs.

| Test | Finding |
|---|---|
| The oracle, in [N8807](bugs/N8807-the-oracle-allowed-no-gap-for-a-newcomer-after-a-jump.md) | It allows only a cause that the manual lists, for a source whose own first error is over 1 s. It does not check that the jump could not be outvoted |
| `OvertakenPostsTest`, `RepairTest`, `CpuPriorityTest`, `LogRightsTest`, `PartitionIdsTest`, the console's three classes, and the clients' `settings.py` | The set-up has changed. The old assertions stand, and three cases are no longer expected to fail |
| `MeasuredTimesTest.theErrorsOfASumOfDurationsAddUp`, which is new | **Loosened after it failed.** Its certain case went from 310 to 340 ms, when stored bounds came to be rounded up. The old case is now a needless suspect, which belongs to [N8959](bugs/N8959-ranges-left-needless-doubt.md) |
