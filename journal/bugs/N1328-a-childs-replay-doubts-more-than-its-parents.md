# N1328: one twin calls a step a violation and the other a suspect, after a parent's race with dropped events

State: open

**Found by** seed 6000060453 of the simulator, which breaks `SAME_VERDICT_EVERYWHERE` at `ce39a53c`. The violation is true, and the suspect needless.

**How it showed.** A rule is `per a, b, c`. Five events of one type bind only `c` and race, and two of them are dropped. An event that binds `a` and `b` lies among them. The full binding first appears 1.3 s later, and fails.

**Cause.** The parent's events commute, so its own replay leaves no doubt. The child's slice also has the sixth event, so there the orders are tried, and doubt remains.
A child without a row is replayed only if one of its events is in view. One twin could see 1.3 s ahead at that moment, and the other could not. After a drop, any such doubt makes a suspect.

**Not built.** A child's replay would have to leave out the events that can reach no instance of it yet.

**Test.** The seed is in `seeds.csv`, where it is expected to break that invariant.
