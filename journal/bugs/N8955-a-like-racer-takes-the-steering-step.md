# N8955: a like racer with a wider bound could have taken a step that `time` steers

State: fixed

**Found by** a model tester, in an attack on [N8559](N8559-a-guard-on-time-ignored-alike-racers.md).

**How it showed.** An exact retry at 520 ms starts a round by `if time - t > 500ms`. A vague one at 530 ms then fails as too soon. Had it come at 485 ms, it would have done nothing. It was a violation.

**Cause.** Events that cannot be told apart are taken in one order. N8559 allowed for their bounds at the failing step, and not at a step that steers.

**Fix.** Where the time steers a trigger, the orders of its events are tried if their bounds are uneven, by the test that already does so for events that start a timer. With even bounds each step's own covers them.

**Test.** `GuardsOnTheTimeTest.aLikeEventWithAWiderBoundMayHaveTakenTheStepThatSteers` failed before, as did the tester's script.

**Cost.** A busy key of such a rule, whose sources have uneven bounds, may have races that are too large to try, and so suspects.
