# N392: a child's badly timed event made a violation a suspect in one twin only

State: fixed

**Found by** the search of [N391](N391-held-violation-waits-for-a-later-gap.md), on the engine alone.

**How it showed.** A rule with parents has a deadline that counts from a stored time. A child stored a time with a bound over 4 ms, and ended. Later it copied its parent and failed. That was a suspect in one twin, and a violation in the other.

**Cause.** A replay of a child works out its parent's instance too, and gave that the error of the child's stored time. An ended child is replayed only in a stretch that has one of its own events. So the result depended on whether the parent's event was in that stretch.

**Fix.** An event has the errors that it meets by level (`StoredErrors`), and a parent's are only those of the parent's events.

**Not used.** Replaying every child that has such a time at each event of its parent. Those are remembered for up to a day.

**Test.** `StoredTimesTest.butAnEndedChildsIsNothingToItsParent`, which fails without the fix.

**Cost.** Format 2 of the races, which no release has written, changed in place.
