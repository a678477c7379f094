# N137: error bounds let gaps spare steps that they could not have touched

State: partly fixed

**Found by** models: one read the fix of [V4](V4-races-at-the-edges-of-gaps.md), and one ran the simulator's seed 910192.

| How it showed | Cause | Now |
|---|---|---|
| An `open` that a tag had lifted by 0.9 s was a suspect, though the gap of `unlock` had ended 0.5 s before the `lock` | The replay widened each gap by the larger side of the failing event's bound, at both ends and for every step | If the event is after all of the row's steps even at its earliest, and no gap has touched the row, its early bound does not count |
| The scout called a timeout a violation, and the engine a suspect | A gap that began within the deadline's bound held it back, though its types do nothing in that state. One that began earlier would not have | Such a gap counts only if its events can change that instance, or the step races |

**Tests.** `GapsInRacesTest.aFailingEventsBoundMovesNoGapPastAnEarlierStep` and `aGapInADeadlinesBoundSparesItOnlyIfItsTypesMatterInThatState`, which fail without the fix.

**Cost.** None.

**Bindings that a gap has touched, or that have no row.** For them the failing event's bound still widened every gap at both ends. The replay now widens gaps by the bounds of the steps that it plays. If the
event is after all of those even at its earliest, its own bound counts only against deadlines, and against gaps that start within it. `GapsInRacesTest.norDoesItForABindingThatTheGapHasTouched` fails without that.

The first form of this read the steps of a row that had overflowed, which has none, and threw. The new property test of late events found that, and `LateFailuresTest.aLateEventMayMeetAnInstanceThatOverflowedInAGap` shows it.

**Rules that only store the time.** The failing event's own time decides its line only through a guard, so the narrower margin now holds unless a guard reads the time. It waits for [level 2](../doubt-and-levels.md).
`GapsInRacesTest.norInARuleThatStoresTheTime` failed before.

**Rules that test the time.** Since [N8952](N8952-a-drop-steered-at-its-stamp.md) a step weighs its own guards against its bound, so these have the narrower margin too. `GapsInRacesTest.norInOneThatTestsIt` was the known bug.
A variant of `MeasuredTimesPropertyTest`, with a gap among the events and bounds of up to 400 ms, passed 2,500 seeds of each rule, once [N8960](N8960-an-overtaking-events-stored-time-was-exact.md) was fixed.

**Left.** A rule with parent instances keeps the wider margin, since its replay does not know the last step of a parent. So do the one-line forms that count in a window.
That errs only towards doubt. `GapsInRacesTest.norInOneWhoseParentsHaveInstances` is the known bug.
