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

## The engine now knows what the scout knows

The claim only hid the suspect. With no scout the step was still a suspect, so its verdict depended on timing.

| Cause | Now | Test |
|---|---|---|
| A `clock` or `delayed` gap put every binding in any state | It moves only its own events. If those cannot change the instance, and the failing one is not among them, the failure stands (`OrderFreeFailures`). That is the scout's own test | `ScoutAndClockGapTest.andItIsTheSameWithNoScout`, `GapScenariosTest.aWrongClockMovesOnlyItsOwnSourcesEvents` |
| A gap that started within the bound of an earlier step made the binding anything, whatever its types. Seeds 83003595, 83001170 and 82003377 showed this or the next | Its events are tried before that step | `GapsAndOtherOrdersTest.aGapInAnEventsBoundCountsOnlyIfItsTypesMatterThere` |
| The engine widens a gap by the bounds of the binding's steps, and the scout did not | The scout does | Those seeds |

`GapScenariosTest.movingEventsThatOnlyReadLeavesLaterStepsExact` demanded a suspect for an event inside a `clock` gap, but gave the gap to another source. It now gives it to the event's own.

**The oracle.** `SCOUT_AGREES` is strict again, and stricter than at first: no copy may publish a suspect of a step that a scout has called a violation, in either order and whatever the gap. That found four old seeds, three of which were
holes in the first form of `OrderFreeFailures`: two steps in one nanosecond, a gap that starts within a deadline's bound, and a `delayed` gap, which it had taken to hold every type. None of 750 new seeds had shown any.

Three tests had put only `hold` in a `delayed` gap, and demanded suspects of failures that no hold can change. Their gaps now hold `capture`, or their `close` lies in the gap, and they expect what they did.

## Races with the moved events

A run of 10,000 seeds had 23 such failures. Eight were traced, and in each the scout's violation was true.

| Cause | Now | Test |
|---|---|---|
| A moved event has a bound of 1 s, and so races with most steps near it. Any race kept the doubt | A race counts only if both of its events can change the row in its life (`StepErrors.isTangled`) | `GapsAndOtherOrdersTest.aMovedEventThatCanChangeNothingSavesNothingThoughItRaces` |
| Other events raced, under a gap that moved only events that read | Such a gap changes no order's instance | `norDoesARaceCountWhereOnlyEventsThatReadWereMoved` |
| The failing event's type was held for posts, and the rule's other types were not | The scout waits, which is [N360](N360-scout-and-a-retried-post.md) | There |

Since [N811](N811-violation-and-suspect-at-a-gaps-end.md), such a bound makes no race at all. That costs one byte in a case that has error bounds. The next 10,000 seeds had nine such failures.

**What failed.** A failure was to stand if the gap could only have started its instance earlier. But an event that leaves no mark may then have ended the instance, and a search of short traces found that false violation once in 85,000.
A mended form was not tested enough to keep.

## A drop under a wrong clock

In seed 6000011104 an event was dropped that could change nothing in the row's life. It was blamed all the same, since the `clock` gap's worlds differed from the row, and a drop keeps `OrderFreeFailures` from ruling. Such a drop is no longer blamed. It waits for [level 2](../doubt-and-levels.md).
`OneVerdictTest.aDropThatTheRowIgnoresAddsNoDoubtToAWrongClocks` and the seed failed before.

## An instance that opens under a wrong clock

In seed 91002578, with crowded lanes, a hold opened while another source of holds had a `clock` gap. Its account closed, and it timed out. A moved hold could only have started the same instance earlier, as the scout knew.

This is the form that failed above, with what it lacked. At level 2, `OrderFreeFailures` lets such a failure stand only if all of these hold:

- The gaps' events only start instances, and the first state cannot have timed out since the gaps began.
- The row's first event is of another source, so it was not moved itself.
- The binding has no case and no mark, and no event that lacks a key came between the gaps' start and the row's. So an earlier instance met nothing.
- No mark can have been left out: each gap was told in time and is no known loss, and no state lasts for ever.

**Tests.** `MovedStartsTest.itFailsWheneverItBegan`, `GapScenariosTest.aWrongClockOfHoldsSavesNoHoldThatIsSettledTwiceMeanwhile` and the seed, which has no excuse now, failed before. That class's search found no false violation in 50,000 short traces.
Without the test for a mark it finds one in its first 1,000. Its first form drew all events evenly, and missed that planted bug in 10,000.

**Left.** In each of these the claim keeps the engine's suspect out of the log. With no scout, the step is a suspect.

- The overdue source turns out to have a `clock` or `delayed` gap, and the instance opened during the stall. The fix above does not cover a `delayed` gap, or a binding that has a case. The scout knows that key's whole history, and a row does not.
  `MovedStartsTest.alsoIfTheOtherHoldsWereDelayedPosts` is the known bug, and seed 1020016 first showed the kind. The scout could leave such steps alone, but then most alerts would wait for an overdue source of holds. The engine could treat the gap as an ordinary one of its types, and doubt only the bindings of the moved events.
  That needs those events marked for the sieve, and was not built.
- News that nobody was waiting for, such as a newcomer's late event, is placed before the step. The violation is withdrawn if that could have averted it. Seed 93003101 shows it.

Of the nine, 97000711 is in `seeds.csv`. None was traced. Two later seeds were, and are listed there too. In both the stored violation is true, and all other checks pass.

| Seed | Which | Why the engine knows less |
|---|---|---|
| 14500000182 | The first | The account's `close` came in the same nanosecond as the hold. A mark keeps only its time, so the `close` may have met an earlier instance. Reading the order from the row's evidence would mend only such ties, and was not tried |
| 8000004143 | The second | A newcomer's capture and release, sent before the step, arrived 4 s after the scout had judged it. No scout can know of those. Only an engine that ignored them until it had published the same violation would agree, and that alert might be false |
