# N3940: a window's sum overflows in one order, and a certain failure is only a suspect

State: partly fixed

**Found by** seed 5181000182 of the simulator, which broke `NO_NEEDLESS_DOUBT` once the message of
[N2945](N2945-digests-omit-windows.md) had given it another history.

**How it showed.** An event adds 2^63 - 1 to a window's sum, and fails whatever the sum is. It races with another that
reads the sum. If the reader comes second it overflows, and the instance takes no more steps. But the large event has
failed by then, so every order has a failure. All of the key's failures were suspects.

**Cause.** A window gives each step a range, and tries no orders. A range that may overflow puts the
key in doubt, since [N2911](N2911-another-match-overflows.md).

**Fix.** When a step's sum may overflow, it is worked out again without each of the first eight later racers. If it then fits, and the step's lines are settled, that racer came before any overflow.
Its own failure is no longer in doubt for that reason. The key's other steps still are. It waits for level 2.

**Cost.** Up to 10 bytes for a key whose windows are in doubt.

**Left.** If either of two racing events could make the overflow, whichever came first has failed, and both are suspects. Races would have to work out each window in each order. They now take the stamped values.

**Test.** The seed, which has no excuse now, and the first case of `IndirectDoubtTest.anOverflowDoesNotStopTheEventThatItNeeds` failed before.
`oneOfTwoEventsThatCouldEachOverflowTheSumHasFailed` is the known bug. Seed 5181000094 was excused for it, but that was [the oracle's fault](N8410-the-oracle-ignored-an-overflow-at-a-windows-edge.md).
