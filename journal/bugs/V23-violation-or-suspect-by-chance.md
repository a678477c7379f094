# V23: whether a step was a violation or a suspect depended on batches, restarts and the scout

State: partly fixed

**Found by** models, with seeded searches and the simulator, and by trying the documented limits.

**How it showed.** Twins, or one shard before and after a restart, published one step as both.

| Cause | Now |
|---|---|
| What the race judge tried depended on where a stretch of input ended | The judge of V2 does not |
| After a restart, the inbox let go of events before the cut, though input that it had yet to read again raced with them | It keeps 2 s until it has read up to every cut |
| The scout reports a violation that an overdue source cannot change. That source then turns out to have a `clock` or `delayed` gap, which hides all types | The scout's violation claims the ID of its step's suspect, so the log takes that for a repeat |

**Why the log decides the third.** The scout's violation is true: it holds whatever events of the overdue types come, and wherever they lie. The engine merely knows less after such a gap, and
after a late event. Only the log meets both verdicts, since the scout may be a twin's, or a dead copy's. A claim is a record with no body, which both released versions pass over.

**A false alert that this would have hidden.** The scout takes the failing event at its stamp. A post without times may turn out, a second later, to have been a retry. If a deadline
had changed the instance meanwhile, the violation could be false, and nothing but the suspect said so. The scout now leaves such a step to the engine. The first fix had each `delayed` gap
search the verdict log and withdraw it. Those reads kept an overloaded cluster from ever catching up, in seeds 5529 and 70001526, and it was undone.

**What was dropped, on paper.** Hiding only the source's own types is not enough, since such a gap also unsettles the order of accepted events. Teaching the engine the scout's
reasoning would still leave late events and gaps that are told late. Withdrawing every such violation would take back true alerts.

**Tests.** `EveryTruthPropertyTest.verdictsDoNotDependOnBatchesRestartsOrSplits`, whose seed 44793 shows the second. For the third, `ScoutAndClockGapTest` and
`VerdictAppenderTest.aClaimOutlivesAFailoverAndARepeatInItsBatch`, which all fail without the fix. `SCOUT_AGREES` now looks at the stored verdicts and not at what copies publish, and
`SeedsTest` no longer excuses it. The excuse for two copies that disagree is narrower: it needs a violation of the scout.

**Cost.** 28 bytes for each violation of the scout. While all of a rule's types are overdue, a few more alerts wait for them.

**Left.** Such a step is still a violation if a scout got to it, and otherwise a suspect. Neither is false, but the verdict depends on timing, which is this bug. If the suspect is stored first, the
violation follows it, as one that was held back does. `SCOUT_AGREES` allows all of that, and fails only on a violation that is followed by its suspect. `ScoutAndClockGapTest.andItIsTheSameWithNoScout` sends
the same events while both twins are paused, gets a suspect, and is expected to fail.
