# N4161: an event just before a `clock` gap was ignored, though its bound reached into the gap

State: fixed. It was in no release.

**Found by** a tester, which is a model, with `finds/dismissals/moved_start_ignores_a_bound.py`. A payment was stamped 0.1 s before a `clock` gap of orders, with a bound of 0.5 s. The order was truly placed and paid, and got the violation "shipped unpaid".

**Cause.** The last fix of [V23](V23-violation-or-suspect-by-chance.md) takes a binding with no case and no mark to have met no event. But `Edges` weighed no bound at the start of a `clock` gap, since such a gap had made every binding anything. That fix's search seldom put an event so near a gap's start.

**Fix.** At level 2, `Edges` weighs the start of a `clock` gap like any other, if the gap's events only start instances. The event then leaves a case or a mark.

**Test.** The four cases of `MovedStartsTest.orOneWhoseBoundReachesIntoTheGap` failed before. So did that class's search, once half of its traces had such an event. It now finds no false violation in 15,000. The script and its control pass.

**Cost.** In such a rule, events take the slow path just before a `clock` gap, as before other gaps.
