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
That is the [sampling](../docs/gaps.md#mass-loss) that the manual describes. The checker missed it, since it counted one lane's 936,447.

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
| Log files are renamed, while the agent and nodes are killed | 353433d1 | | 19,331 orders | Pass, with no gap |
| Violations are resolved and acknowledged while nodes are killed | 353433d1 | | 3,000 orders | Pass, but for N6058 |

| Seeds from | At | Passed | The others |
|---|---|---|---|
| 9610000000 | 0e96c814 | 596 of 600 | N1323. N2806, at level 1. Two in which a kept file gave no answer in the simulator's 4 s, probably behind the writes of a slow disk |
| 10610000000 | 72feb0c5 | 113 of 120 | N6050 |
| 10620000000 | 7a282835 | 671 of 700 | N6050 |
| 11630000000, without restores | 5d6e07b1 | 300 of 300 | |
| 11640000000, without restores | 24aa8fa6 | 399 of 400 | N6056 |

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
