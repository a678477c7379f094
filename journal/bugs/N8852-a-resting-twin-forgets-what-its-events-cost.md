# N8852: a twin that rested on a new state did not copy again

State: fixed

**Found by** a tester's [script](../scripts-of-backlogs.md), when it was run again. Another tester, also a model, saw trails of 118 and 133 s that may be the same.

**How it showed.** In a burst a twin took its leader's state. The leader then caught up, and the twin stood still for over 30 s with a trail that grew to 88 s, though its state was small.

**Cause,** by reading. A twin weighs the CPU that it has measured for its events against the cost of a copy. That measure started from 0 with each new state, and a twin that rests never takes it again. So the replay seemed free.

**Fix.** The measure belongs to the copy, and outlasts its states. Where a state comes from changes no verdict.

**Left.** A twin that has rested since its node started has no measure yet.

**Test.** `CopyingCostTest.aTwinThatRestsOnANewStateStillKnowsWhatItsEventsCost`. It covers the measure alone. The script then passed once, with 47 s, but in that run the leaders caught up soon after the first copy, so it says little.
