# N8952: a guard on `time` steered a dropped event by its stamp alone

State: fixed

**Found by** a model tester, in an attack on [N8560](N8560-a-dropped-events-bound-was-not-weighed.md).

**How it showed.** `on answer if time - asked < 500ms -> done`. The answer was dropped, and stamped at 522 ms with a bound of 50 ms. The timeout was a violation. The same happened if the dropped event had stored the time, and an accepted one was steered by it.

**Cause.** The search for races weighs guards only for the steps of the rows. A case took the steps of a drop, and those after it, at their stamps, and retried only the moves that fail.

**Fix.** For those steps a case takes both branches of a guard that the bounds leave open. A stored duration counts as unknown there. Like events of a steered trigger are now rivals for a case, as in [N8955](N8955-a-like-racer-takes-the-steering-step.md).

The tester's fuzzer then found the same in the worlds that rest on a gap's hidden events: the row failed by far, and such a world by less than the bounds. Those now take both branches too.

**Tests.** `MeasuredTimesTest.aDroppedEventMayHaveTakenAnotherLineWithinItsBound`, `aDurationThatADroppedEventStoredIsInexactToo` and `andSoMayOneThatMeetsWhatAGapLeft` failed before. The property test drops an event in a third of its traces, has a gap in another third, and its seed 189 needed the rivals.
