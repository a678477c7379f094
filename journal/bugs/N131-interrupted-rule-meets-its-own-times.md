# N131: an interrupted rule judged a failure by times that were stored later

State: fixed

**Found by** a model, with a seeded search of race orders that restarts and interrupts engines. It showed twice in 84,000 cases.

**How it showed.** Under `at most 2 times in any 4s`, an event with a bound of 50 ms that was 115 ms inside the window was a violation in one
engine and a suspect in another. So twins could report one step both ways.

**Cause.** The badly timed times that a stretch stores are noted once it has been handed to the rows. An interrupted rule raises its failures after
that, so an event met its own bound, or a later event's, as that of a stored time.

**Fix.** `StoredTimes` keeps the last time from before the stretch beside the latest, and a failure reads only those up to its cut.

**Test.** `StoredTimesTest.anEventDoesNotMeetTheTimeThatItStoresItself`. Every scenario of stamped events now also runs interrupted.

**A second cause.** Late events were noted too, though no replay sees them. So a later event met a late one's bound only if a stretch ended between
the two. That changed no verdict, until settlements made twins' digests depend on it (seed 70004136). They are now left out: `aLateEventStoresNoneWhereverAStretchEnds`.

**Cost.** Up to 12 bytes more for each bound that a binding has stored. The format is the same.
