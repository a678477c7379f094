# N1328: one twin calls a step a violation and the other a suspect, after a parent's race with dropped events

State: fixed

**Found by** seed 6000060453 of the simulator, which breaks `SAME_VERDICT_EVERYWHERE` at `ce39a53c`. The violation is true, and the suspect needless.

**How it showed.** A rule is `per a, b, c`. Five events of one type bind only `c` and race, and two of them are dropped. An event that binds `a` and `b` lies among them. The full binding first appears 1.3 s later, and fails.

**Cause.** The parent's events commute, so its own replay leaves no doubt. The child's slice also has the sixth event, so there the orders are tried, and doubt remains.
A child without a row is replayed only if one of its events is in view. One twin could see 1.3 s ahead at that moment, and the other could not. After a drop, any such doubt makes a suspect.

**Fix.** While a child has no instance in any order, an event that its parent does not get, and that surely comes before the child's own, is no rival of any other (`Writers`). So the child's replay has its parent's groups. It waits for [level 2](../doubt-and-levels.md).

Leaving such events out at the start of a replay lost, on paper: it misses a child that ends and comes back within one stretch.

**Tests.** `OneVerdictTest.aChildThatHasNoInstanceKnowsAsMuchAsItsParent` gave both verdicts before. The seed had come to pass by itself, with another history. A search of 3,000 random slices with such events did not show the bug.
`EveryHistoryTest` now has rules of that kind.
