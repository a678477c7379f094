# The promises under faults, before 0.4.0

A tester, which is a model and wrote none of the code, recorded what clients sent and got back while nodes failed. It held the record against the promises that this release touches. It also read the tests that others had changed.
Most runs used a checker that is not in this repository, with an oracle of its own. Each ran once, on a new seed, on a machine with two or three busy threads to a core. So no run says anything about speed.

No run lost an accepted event or applied one twice, and none left a false violation standing. Three bugs showed. 0.3.0 has the first two:

- [N5600](bugs/N5600-short-pause-withdraws-later.md): a failover and then a rare client's post withdrew true violations. It is fixed.
- [N5601](bugs/N5601-message-just-after-an-adjustment.md): just after an adjustment, a violation has the old message or none.
- [N5602](bugs/N5602-withdrawn-just-before-a-gap.md): a true violation just before a `delayed` gap is withdrawn.

## What was promised

| | Promise |
|---|---|
| Events | An accepted event is applied once and in order. A violation is true, has true values and keeps its ID. Every reader gets it |
| Posts | A fault that holds up posts without times is a gap, so it blames nobody. The gap ends. An error means that a plain post was not taken |
| Clocks | No clock that drifts or jumps makes a false violation. Right clocks make no gap |
| Kept | After power cuts and the loss of one disk, a backtest has no hole, and agrees with the cluster |
| Late | A late event withdraws each violation that it would have averted, also through a look-up or after an edit. Dismissing its gap releases none |
| Webhooks | A verdict that a receiver refused arrives once it is mended, whatever failed meanwhile |
| Upgrade | All of these hold beside nodes of 0.3.0, going back, and when `upgrade finalize` meets a fault |

## Runs

A is commit 33b29acd, B is 5c4ca972, C is e778e804, and D is 55cfcd18. Every run with a count of events also checks the first promise.

| Promise | Faults | At | Seed | Events | Result |
|---|---|---|---|---|---|
| Posts | Overload, and two kills | A | 940101 | 6,592,588 | Pass |
| Posts | The same, on four shared cores | D | 730916 | 7,581,040 | **Fail:** an emitter's buffer overflowed, in reported gaps. One true violation withdrawn, which is N5602 |
| Posts | Two nodes paused, a client cut off for 22 s, all killed | A | 940102 | 606,408 | Pass. No false violation had to be excused, where 0.3.0 had 30 |
| Posts | Eight short faults of the posts' node or its links | A | 940104 | 918,747 | **Fail:** one true violation withdrawn, which is N5602. The search for its cause found N5600 |
| Posts | A client cut off with its node, which is lost and drained | A | 940109 | 663,623 | Pass |
| Posts | A pause of 0.6 s, and a slow node | A | | | Both pass |
| Posts | Shippers retry every error, through pauses and a kill | A | | | Pass: 2,432 answers |
| Posts | 22 kills, pauses and one-way cuts | B | 940120 | | Pass: none of 1,302 posts with an error was taken |
| Events | Every node paused for 10 s and 20 s | A | 940114 | 2,966,630 | Pass |
| Events | Overlapping faults with power cuts | B | 940116 | 745,964 | Pass |
| Events | `faultcheck`: overlapping faults, a long kill, a drain, an old disk, all killed | C | 940302 | | Pass |
| Clocks | Drift, and a client cut off | A | 940108 | 363,729 | Pass |
| Clocks | `faultcheck`: jumps, drift, suspensions, a minority, power and a disk | A | 940301 | | Pass |
| Clocks | Three power cuts with right clocks | B | 940118 | 676,132 | **Fail:** one needless `clock` gap, which is [N1323](bugs/N1323-guess-without-a-loss-of-power.md). The leader's witness was within 3 ms. One run of 0.3.0 passed, and so did seed 940121 at C |
| Kept | Five power cuts, and a lost disk | A | 940107 | 234,932 | Pass |
| Kept | Overlapping faults with power cuts | A | 940111 | 999,263 | Pass |
| Kept | An old disk and an empty one, alone and with all nodes killed | B | 940117 | 1,232,822 | No hole. **Fail:** still 4.6 s behind after 90 s, though it recovered. One needless suspect, 5.5 s after a change of a rule of 3 s |
| Kept | 600 simulated runs with kills, losses of power, suspensions and delays | B | From 9404000000 | 1,523,926 | No hole, where 0.3.0 has 2. Three fail for N1323 |
| Late | Events up to 30 s late in 60 sets of rules with look-ups, with edits, kills and a dismissal | A | 940201 to 940203 | | Pass, once during an upgrade. All 45 false violations were withdrawn, and 415 true ones |
| Late | The same with no late event | A | 940204 | | All 623 violations are exact |
| Late | Sources paused, lost and cut off beyond the source wait | B | 940113 | 812,043 | **Fail:** N5601, and see below |
| Webhooks | A twelfth of the verdicts refused, through four power cuts | A | 940106 | 866,489 | Pass |
| Webhooks | The same across `upgrade finalize` and two kills | A | 940112 | 804,129 | Pass |
| Upgrade | Forward, back, forward, and the leader killed at `finalize` | A | 940103, 940105 | 898,801 | Both pass. The second has edits and backtests |
| Upgrade | The first of those again | D | 940122 | 731,484 | Pass |
| Upgrade | Overlapping faults, each restart on either release, and all killed at `finalize` | A, B | 940110, 940115 | 1,498,858 | Both pass |
| Upgrade | Wall clocks jump beside 0.3.0 nodes, and in an outage | B | 940119 | 592,302 | Pass |
| | Statuses of a cut-off node, a mistyped gap and a replaced node | A | | | All pass, with their controls |

The run of silent sources failed three more checks. A source that acts once accepted was paused, and its late events withdrew 56 violations. The manual allows that, and the checker does not.
Nine suspects seemed to have no gap near them, and one `unsure` no race. These were not traced. [N4125](bugs/N4125-scenarios-failed-on-starved-cores.md) has the same scenario's failure at 0.3.0.

Another model's run of overload had 527 violations with no verdict. Its records show 1.69 million dropped events, and suspects that thin out at about the millionth and return 15 s after the last.
That is the [sampling](../docs/reference/gaps.md#mass-loss) that the manual describes. The checker missed it, since it counted one lane's 936,447.

After every node was down, alerts were 40 to 101 s late. That includes the outage, and the wait for newcomers.

## The changed tests

| Change | As strict? | Justified? |
|---|---|---|
| The outside checker allows [`unsure`](unsure-verdicts-under-faults.md) where the record has a race | No, but the old check refused every such verdict, also with no fault. Of 6,394 true violations planted as `unsure` suspects, the new one refuses 93%. If each names a real race of the last 10 s, it refuses 84% | Yes. It is weakest for sums behind a look-up, at 75%. It refused one real verdict here, which is not traced |
| `BACKTEST_AGREES` excuses a lost disk only in an upgraded run | Stricter | Yes. Its message still says "no disk was full" there |
| `TimeScale` dates a newcomer's drop by the guess ([N5003](bugs/N5003-oracle-dates-a-newcomers-drop-before-the-guess.md)) | Yes: the gap is demanded at one time, with the same margin | Yes |
| `RuleHistory` knows a rule that never ran, and a past of every type | Yes | Yes |
| Simulated clusters are founded with no past | Yes | Yes, but no seed meets the new default. Only `FirstDayTest` does |
| Seed 5181000094 is excused as N3940 | **No**: it passed before | By the simulator's rule for a new history. Replayed, it has two amounts near 2^63 and only needless suspects. It fits that bug's kind, though its racer is a window's edge |
| Seed 6900000130 is excused as N1323 | **No**: it passed before | Yes. That bug was found by this seed, and was never fixed. The excuse covers only a needless guess. Guesses are no more common: with its faults, 3 of 600 new seeds make one at B, and 4 at 0.3.0 |
| Seed 8300500008 is new, and excused as N1323 | A throw still fails it | No longer: it passes at B, so the excuse can go |
| `PostLeasesTest` and `DelayedPostsTest` let a silent node's gap last until it returns | Stricter about false violations. The gap must still end, and a planted violation stand | Yes: they had demanded N4081 |
| Reports go to exactly one lane, in `PostDeskTest` and `PostWatermarkTest` | Yes | Yes |
| `IdempotencyKeysTest` and `RefusedPostsTest` take a key under another source | They test another promise. Two bodies at once, a failover and a silent lane are still there | Yes, with its upgrade step |
| `DeliveryBacklogTest` and `StrictReceiversTest` demand delivery after a refusal | Stricter. `CourierTest`'s longer timeout asserts nothing | Yes |
| `UpAndNodeTest` waits for a stored map before it kills a node | The new assertion is stricter. The wait also takes the case with no map from the older ones | In part: a replaced node with no stored map still keeps running, and has no test |
| `RunningClusterTest` wants its 400 at once | Stricter | Yes |
| `faultcheck` wants 200 for a post with one wild tag | Yes. It still checks which events were applied | Yes |
| `faultcheck` forces a dismissal that was refused | **A little looser.** It forces after any error, so it cannot see a gap that is wrongly unknown. `GAPS_END_AS_TOLD` passed | Yes, but it could ask for that one refusal |
| The slew cases moved to `EmittersSlewTest` | The same assertions, and more rates. `orIsSlewedFaster` passes on a perfect model of the measure, so it does not test the real one | Yes, since `evenIfItCannotMeasureThat` needs no model |
| `LookupsPropertyTest`'s new case compares no messages, and allows overflows | It is new. It demands that no false violation stands, and not that true ones do | Yes. The scripted cases demand that |
| `LookupScenariosTest`, `ThrowingRuleTest`, `ArrivalsTest` | Yes, or stricter | Yes |
| `EditsThatNeedFreshTest` and `EditsKeepTheirPromiseTest`, for V37's search | Both changes were taken back with it | |

## After the log became the only queue

Another tester, also a model that wrote none of the product's code, checked the later changes in the same way. Those were the backlog on the lanes' disks, cheap loss, the scheduler, wider bounds after a restart, `prompt`, log files, lists of instances and endings.
Its four cores were shared with other work. Each run is the only one of its seed at its commit.

No run under faults lost an accepted event or applied one twice. Nine bugs showed, and seven of them give false violations:

| Bug | Found by |
|---|---|
| [N6051](bugs/N6051-untimed-replay-counts-twice.md), [N6052](bugs/N6052-gateway-adds-an-attribute.md), [N6053](bugs/N6053-old-publication-hides-a-partitioned-table.md), [N6054](bugs/N6054-zero-date-reads-as-the-default.md) | Trying what fixed bugs name under "Left", and more columns. After their fixes the scripts pass. Two were replaced, to accept a refusal that names its cause |
| [N6055](bugs/N6055-lost-answer-blames-a-poster.md) | Short faults of a poster's links |
| [N6050](bugs/N6050-restore-repeats-a-violation-as-a-suspect.md), [N6056](bugs/N6056-post-waits-in-a-suspended-node.md) | New seeds |
| [N6057](bugs/N6057-empty-log-file-is-written-and-emptied.md), [N6058](bugs/N6058-pages-skip-a-lagging-shards-instances.md) | Using new features from the manual |

| Faults | At | Seed | Events | Result |
|---|---|---|---|---|
| Forward from 0.3.0, back, forward, and the leader killed at `finalize` | 7a282835 | 961001 | 1,555,110 | Pass |
| The same, with edits and backtests | 24aa8fa6 | 961009 | 642,917 | Pass |
| Every node paused for 10 s and 20 s | 7a282835 | 961002 | 527,009 | Pass |
| Three power cuts with right clocks | 7a282835 | 961003 | 696,810 | Pass |
| Overlapping faults on five nodes | 7a282835 | 961004 | 1,249,490 | **Fail:** 135 s behind after 90 s, and a backtest timed out. No wrong verdict. It shared its cores with seeds, and was 15 s behind before any fault |
| Overload, and two kills | 5d6e07b1 | 730916 | 10,842,591 | Pass. This seed failed at D |
| Overlapping faults with power cuts, and `prompt` rules | 5d6e07b1 | 961006 | 801,008 | Pass |
| Eight short faults of the posts' node or its links | 5d6e07b1 | 961007 | 938,588 | **Fail:** N6055 |
| Python and Node behind an agent | 5d6e07b1 | 961008 | 614,031 | Pass |
| An emitter overflows | 24aa8fa6 | 961010 | 711,689 | Pass |
| None, with edits and backtests | 24aa8fa6 | 961011 | 590,344 | Pass |
| Overlapping faults on three nodes | e3323376 | 961012 | 632,725 | Pass |
| Forward from 0.3.0, back, forward, and the leader killed at `finalize` | e3323376 | 961013 | 1,160,573 | Pass |
| Log files are renamed, while the agent and nodes are killed | 353433d1 | | 19,331 orders | Pass, with no gap |
| Violations are resolved and acknowledged while nodes are killed | 353433d1 | | 3,000 orders | Pass, but for N6058 |

| Seeds from | At | Passed | The others |
|---|---|---|---|
| 9610000000 | 0e96c814 | 596 of 600 | N1323. N2806, at level 1. Two in which a kept file gave no answer in the simulator's 4 s, probably behind the writes of a slow disk |
| 10610000000 | 72feb0c5 | 113 of 120 | N6050 |
| 10620000000 | 7a282835 | 671 of 700 | N6050 |
| 11630000000, without restores | 5d6e07b1 | 300 of 300 | |
| 11640000000, without restores | 24aa8fa6 | 399 of 400 | N6056 |
| 11650000000, without restores | e3323376 | 120 of 120 | |

Seeds from 10000000000 on are new in kind. They rename rules and files, but no events or fields. Their limits on retention are of age, since the least limits of size are more than a run stores.

| A changed test | As strict? |
|---|---|
| `ClientsTest` waits for both of its verdicts | Yes. They may come in any order |
| `UpAndNodeTest` allows one refusal of a late cancel | Yes. A wrong refusal would still fail it. It skips itself when it loses its race |
| The tests of clocks demand wider bounds where they demanded a gap | Yes: the bounds must hold the truth, and a planted violation must stand |
| The simulator's `ClockLimits.widenForGood` | **No.** After a restart and a second fault, the oracle takes the cluster's word for up to 100 ms of error, until the run ends. A kill allowed no such doubt before. It can excuse needless suspects |
| `BackpressureTest` has small disks, and `AdmissionTest` and `SubscribersTest` have new cases | They test the new promise. `BacklogTest` has roomy disks |
| `SlowNodeTest` allows one case 9 s, where it had 6 | Looser for one run, and justified: by its author's figures the old limit held by luck. A new case bounds the mean of 20 runs |
| `LookupsPropertyTest`, `PartitionIdsTest`, `RecordsAndWindowsTest` | Yes |
| `LogFaultsPropertyTest` exempts "untraceable" lines | **No:** that is N6057 |

## After tiles

A third tester, also a model, checked [tiles](tiles.md), the upgrade and the newest features. It had three cores, which the simulator's seeds shared at idle priority. Each run is the only one of its seed at its commit.

The older scenarios keep all their state in memory, so it wrote a client that does not. That piles up running totals, holds with timers, and sessions under accounts, through real emitters, on nodes of 512 MiB.
Half of its uses go evenly to old keys. Each key has one source, so nothing races, and the client knows every violation that it is owed, with its total and its time. It also compares the final counts of instances.

No run lost an accepted event, applied one twice or gave a false violation.

| Faults | At | Seed | Events | Result |
|---|---|---|---|---|
| Kills, also in a catch-up and of all nodes, a pause, an empty disk, a new rule | 5ad7d86e | 971002 | 10,824,505 | Pass, with 6.0 million instances |
| A full disk, and bits flipped in half of the tiles of a stopped node and of a running one | 5ad7d86e | 971003 | 9,223,511 | Pass |
| Power cuts of one node and of all, and an old disk | 4ec8b297 | 971006 | 10,549,931 | Pass |
| Forward from 0.3.0, back with tiles on disk, forward, and a kill at `finalize`. The emitters were those of all five releases | 4ec8b297 | 971009 | 11,029,898 | Pass |
| The first row's faults, with a window and a look-up as well | 120df7b4 | 971008 | 4,905,372 | **Fail:** 213 s behind after 90 s. It then caught up, and every verdict was right |
| Overlapping faults on five nodes | 1a4f9c84 | 961004 | 1,227,039 | **Fail**, as before: 75 s behind after 90 s, and a backtest timed out. No wrong verdict |
| `faultcheck`, part 1 | 1a4f9c84 | 971001 | 690,550 | Pass |
| Slack's and PagerDuty's mocks fail and lose answers, and the verdict log's primary is killed four times | c4e424b4 | | 40 violations | Pass. No resolved alert stayed open |
| Records with `each`, while lanes' primaries are killed | c4e424b4 | | 5,139 records | Pass: 3,000 totals are exact |
| `--dead-since`, with a kill before and after | 4ec8b297 | | 4 | Pass |
| `rules load` amid orders, with a node killed. Once the command is killed first | 120df7b4 | | 41,107 instances | Both pass |
| The agent or a node is killed while backlogs of log lines are worked off | 120df7b4 | | 3,005,100 | Pass |
| Straight from 0.2.0, node by node | 4ec8b297 | | 246 | Work stops until the last node is upgraded, and none is lost |

Both failed runs were over their capacity before any fault, 14 s and 19 s behind. With no faults, the load with a window left 0.3.0 26 s behind after 90 s, and bfb054c0 14 s.
Two more runs of the upgrade were stopped: by a mistake in the client's pacing, they sent several times the rate that was asked for.

| Later runs, at bfb054c0 | Seed | Events | Result |
|---|---|---|---|
| With tiles, a node joins, one drains, and one is killed meanwhile | 971007 | 11,688,316 | Pass |
| Two kills. The scenario is meant for overload, but ran at its default load | 971012 | 578,400 | Pass |
| `faultcheck`, part 2, while CI ran on the same cores | 971010 | 394,131 | **Fail** at its first fault: [N6550](bugs/N6550-fault-check-fails-on-starved-cores.md) |

Of 2,050 new seeds, 1,250 were mixed, and 2,031 passed. No earlier seed started at level 2, which is the upgrade that users make. From 12000000000 on, those that are finalized do.

| Seeds from | At | Passed | The others |
|---|---|---|---|
| 11710000000 | 1a4f9c84 | 186 of 200 | 13 look like N6050, which was fixed later. 11710000110 misses a violation at level 1, also with no fault before it. By its rule that is N2806 |
| 12720000000 | 9a882770 | 99 of 100 | 12720000075: a suspect whose race meets an overflow. The manual allows that, and the oracle does not |
| 6720001000, 12720002000, 720003000 | c4e424b4 | 298 of 300 | 6720001011: a true violation is a suspect too, which by reading is V23. 12720002029 has an amount near 2^63, as in N3940 |
| 12720004000, 6720005000, 12720006000 | 4ec8b297 | 450 of 450 | |
| 1720007000 | 120df7b4 | 250 of 250 | |
| 12720008000, 6720009000 | bfb054c0 | 499 of 500 | 12720008107: a kept file gave the backtest no answer in time. The fake disk was at fault ([N158](bugs/N158-seeds-that-were-not-traced.md)) |
| 12720010000 | 131b461c | 249 of 250 | 12720010118: a guess of the time, which the oracle should have allowed (N158) |

## Before the freeze

A fourth tester, also a model that wrote none of the product's code, repeated what had failed and ran what never had. It had six cores, mostly for two runs at once or for one beside seeds. So no run says anything about speed.

No run lost an accepted event or applied one twice. Two bugs gave a wrong answer, and both are fixed.

| Bug | Found by | State |
|---|---|---|
| [N6950](bugs/N6950-otlp-retry-after-a-failover.md): an OpenTelemetry log that is retried after a failover counts twice | Reading why N6052's rest was a limit, and then real nodes | Fixed, and the script passes |
| [N6954](bugs/N6954-scout-forgets-a-newer-event.md): a scout skips an event. No release has it | Seed 12820000091 | Fixed, and the seed passes |
| [N6951](bugs/N6951-late-event-cancels-later-failures.md): a late event keeps back violations whose windows it is not in | `new-silence` | Fixed |
| [N6952](bugs/N6952-backtest-reads-behind-a-slow-disk.md): the simulator gives up behind a slow disk | Seed 12810004136 | Fixed |
| [N6953](bugs/N6953-twins-list-lost-entries-differently.md): twins list different gaps after a restore | Three seeds | Open |

| What had failed | At | Result |
|---|---|---|
| `new-chaos-5`, seed 961004 | b67779f6, alone | It recovers. **Fail:** two needless suspects of `B only after A` after an edit, a case of V25 that was then fixed |
| | 00940112, beside another run | **Fail:** no recovery. It was 8 s behind before any fault. No wrong verdict |
| `faultcheck`, part 2, seed 971010 | b67779f6 | Pass |
| Kills with a window and a look-up, seed 971008 | b67779f6 | Pass, with 4.7 million events. After every node was killed it was 110 s behind, and it caught up only once the load fell |
| `new-silence`, seed 41207 | b67779f6 | **Fail:** N6951, V25, and 72 `unsure` suspects. Those were raised while a silence was open, and stay when it proves nearly empty, as in [N4085](bugs/N4085-look-up-just-before-a-gap.md) |
| | 00940112, beside another run | **Fail:** 3 `unsure` suspects. It was 87 s behind at the start |

The checker had refused every withdrawal but those by a late post. It now also allows one by a late event of a source that acts once accepted, if the rule uses its type and it is in the violation's slice.
For posts it became stricter. Another model read the change, and two holes that it named were closed.

| New runs | At | Seed | Result |
|---|---|---|---|
| `faultcheck`, parts 3, 5 and 6 | b67779f6, da494474 | 981003, 981005, 981006 | Pass |
| Parts 4, 7 and 8, the last beside CI | b67779f6, da494474, 86eeb6a3 | 981004, 981007, 981008 | **Fail:** [N6550](bugs/N6550-fault-check-fails-on-starved-cores.md). Part 8 also did not recover in two minutes from its first fault. An earlier try of it is void, since the tester deleted its folder |
| Overload and two kills, at 40,000 events a second | b67779f6 | 730916 | Pass, with 6.4 million events |
| 80,000 events a second on one core, and two kills | b67779f6 | 981020 | Pass, with 15.8 million. It was over capacity only after the first kill |
| The same on a third of a core for 80 s, up to 72 s behind | 74445758 | 981021 | Pass, with 13.7 million |
| The same with low disks, so that lanes push back | 74445758 | 981022 | Pass, with 13.3 million |
| `inspect --all` of 482,560 instances after a drain, and during a kill | da494474 | 982030 | Pass: each is listed once |
| Forward from 0.3.0, back, forward, and a kill at `finalize` | b67779f6 | 982001 | Pass |
| Short faults of posts; power and a disk, twice; bad syncs; full disks; lasting slowness; three of members; turnover; zones; suspensions; jumps of clocks | b67779f6 to 86eeb6a3 | 982002 to 982016 | All 13 pass |
| Old and empty disks with windows and edits | da494474 | 982013 | **Fail:** V25, and no recovery in 90 s. It was 7 s behind before any fault |
| Hand-overs with 300 sources | c37a96aa, 00940112 | 982014 | **Fail** for V25, and a pass after its fix |

| Seeds from | At | Passed | The others |
|---|---|---|---|
| 12810000000, 6810001000, 810003000 | b67779f6 | 847 of 850 | N6952, N6953, and 6810001051: needless `window:` suspects beside a sum near its limit, as in N3940 |
| 12820000000, 6820001000, 2820003000 | 00940112 | 647 of 650 | N6954, N6953, and 6820001108: needless `window:` suspects, not traced |
| 12830000000, 6830001000 | 83f7f398 | 399 of 400 | 12830002004 with `--crowded`: N6953 |

| A changed test, against 0.3.0 | As strict? |
|---|---|
| `LaneTest` | It is unchanged. The case that was deleted had been added after 0.3.0 |
| `ProcessTest`, `HistoryRecorder`, `SlowAnswersTest` | Yes. The new cases of the last let a false violation be withdrawn, and demand that none stands |
| `EntryPiecesTest` | Yes. The case that went tested a way of sending that is deleted |
| `GrowthTest` | It watched a failover for 1 s, where it had 2 s: **restored**. Voters may now knock, which [N6750](bugs/N6750-both-sides-of-a-split-in-touch.md) needs |
| `AdmittedWorkTest` | **Looser** by design: a backlog may wait in the log. It is an expected failure |
| `BacklogTest`, `TilesTest` | They are new. One case of the first was eased from four paused twins to one. One of the second waits 40 s after an outage, as the source wait requires |
| `EveryHistory`, `Guesses`, `LaneLevellerTest`, `HomeLanesTest` | Yes |
| The benchmark lets one later violation stand for a planted one whose event was dropped | A new exemption, and just what the semantics allow |

N6057's rest is a true limit: nothing on the disk tells such a file from one that was written once. So is N6052's where a rule reads the attribute that differs. Its other half was N6950.

## The last check

It ran on a63be05f, after which no code changed. Each run of real nodes had three to six cores, which only the last table's shared with CI. **It does not hold in full:** ten runs and five seeds failed.
No run lost an accepted event or applied one twice. One run gave three false violations, of posts without times. In another, one true failure had no verdict, during an upgrade.

| Run | Seed | Result |
|---|---|---|
| Forward from 0.3.0, back, forward, and the leader killed at `finalize` | 990003 | Pass |
| The same with edits, windows and look-ups, run twice | 990001 | **Both fail:** [N6956](bugs/N6956-twins-differ-during-the-upgrade.md). Twins of two releases differ, and in one run a verdict is missing |
| `faultcheck`, part 1 | 990004 | **Fail:** [N6957](bugs/N6957-newcomer-turned-away-is-late.md). A new source's events were refused as late, in a reported gap |
| Parts 2 to 6 | 990005 to 990009 | All pass |
| With tiles: power cuts; full disks and flipped bits | 990014, 990015 | Both pass, with 10.6 and 8.5 million events |
| `new-chaos-5` | 961004 | It recovers. **Fail:** 39 `unsure` suspects that the checker cannot explain. Not traced |
| `new-silence` | 41207 | **Fail:** 78 `unsure` suspects, and 559 suspects up to 15 s after a paused source's late events, which no gap seems to touch. Not traced |
| Two nodes join and two drain, at 30,000 events a second | 990023 | **Fail:** a `crowded` gap of 0.15 s made suspects of 562 true violations. Not traced. Seed 982011 had passed at da494474 |
| Old and empty disks with windows and edits | 990024 | Pass |
| Overload and two kills | 730916 | Pass, with 8.8 million events |
| A third of a core for 80 s and two kills, with roomy disks and with low ones | 990012, 990013 | Both pass, with 13.4 and 13.9 million |
| Kills with a window and a look-up | 971008 | Pass, with 4.8 million |
| Overlapping faults with power cuts; power cuts and a lost disk | 990019, 990020 | Both pass |

Of 2,000 new seeds, 1,250 were mixed, and 1,995 passed. They are 250 each from 890003000, 2890006000, 6890001000, 10890005000, 12890000000, 12890002000, 12890004000 and 12890007000.
12890007024 and 12890007119 look like N6953. 12890000143, 12890007054 and 12890007175 have needless `window:` suspects beside amounts near their limit, as in N3940. All five were judged by reading.

| Beside CI | Seed | Result |
|---|---|---|
| Short faults of posts | 990022 | **Fail:** [N6958](bugs/N6958-posts-behind-lost-packets-swap.md), three false violations |
| `faultcheck`, parts 7 and 8 | 990010, 990011 | **Both fail:** N6550's gap, and no recovery in two minutes. In part 8, `status` once gave no reason for a lag of 25 s. Neither part has passed on this release's code |
| Hand-overs with 300 sources | 990026 | **Fail:** the backtest gave no result in 90 s |
| Faults on mixed releases; zones; turnover with tiles; overlapping faults with power cuts, and on five nodes | 990017, 990025, 990016, 990018, 990021 | All pass |
| The roll from 0.3.0 with 17 million instances | 990002 | No result: the client crashed when it outgrew its own tables. It had been 267 s behind during the roll |

About 75 other scenarios and cases of the outside checker did not run on this commit.

`TwinPauseTest` was read last. It is **looser** by design: a leader that only keeps pace now keeps its twin paused.
