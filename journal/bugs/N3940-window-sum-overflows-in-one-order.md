# N3940: a window's sum overflows in one order, and a certain failure is only a suspect

State: open

**Found by** seed 5181000182 of the simulator, which broke `NO_NEEDLESS_DOUBT` once the message of
[N2945](N2945-digests-omit-windows.md) had given it another history.

**How it showed.** An event adds 2^63 - 1 to a window's sum, and fails whatever the sum is. It races with another that
reads the sum. If the reader comes second it overflows, and the instance takes no more steps. But the large event has
failed by then, so every order has a failure. All of the key's failures were suspects.

**Cause (read, not traced).** A window gives each step a range, and tries no orders. A range that may overflow puts the
key in doubt, since [N2911](N2911-another-match-overflows.md).

**Not built.** Races would have to work out each window in each order. They now take the stamped values.

**Test.** The seed is in `seeds.csv`, where it is expected to break that invariant.
