# N1240: a race that changes nothing, inside a gap that changes nothing, makes a suspect

State: fixed

**Found by** seed 161000002 of the simulator, which breaks `SCOUT_AGREES` at `994aba37`.

**How it showed.** An instance enters a state at 1.41 s. A source dies at 1.65 s, and none of its types can change that state. At 2.57 s an event fails there.
The scout reports a violation, which is true: the only event that leaves the state happens at 2.87 s. The engine calls the same step a suspect, which is needless doubt.
The scout's claim keeps that suspect out of the log, as in [V23](V23-violation-or-suspect-by-chance.md). With no scout, the step is only a suspect while the gap stands.

**Cause.** Another event of the binding is stamped 49 µs before the failing one. Both types can change an instance in some other state, so the two count as rivals.
`Edges.bearingOn` rightly finds that the gap cannot have touched the row. `Edges.inAnyOrder` then takes the gap as a cause all the same, through `sinceEarliest`, because it overlaps the event's bound.
It asks whether the race leaves the row alone only if the gap does bear on the row. So here it does not ask, and puts the instance in every state.

**Wrong guesses.** The state's timer restarts itself, and two more sources die after the failure. Scripted traces with the timer, and with a later gap too, give the violation. Printing the binding's possible states at each step found the race.

**Fix.** The gap is no cause if nothing else puts the binding in doubt, and neither the event nor any of its rivals can change the row. Asking `leavesRowAlone` was tried first, and changed nothing: that path also puts the instance in every state.
[N520](N520-scout-and-a-second-lost-host.md) looks alike, and was not compared.

**Test.** `GapsInRacesTest.norDoesItIfTheFailureRacesWithAnEventThatTheStateIgnores`, and seed 6000011466.

## Seed 161000002

The guess that its timer was to blame was wrong. The failing event's type changes a state that the row could have come to later, and the test covered the row's whole possible life.
It is now enough that the row is in one state throughout the race, and that no racer writes there. It waits for [level 2](../doubt-and-levels.md).

**Test.** `GapsInRacesTest.evenIfBothWouldChangeAStateThatTheInstanceMayComeTo`, and that seed.
