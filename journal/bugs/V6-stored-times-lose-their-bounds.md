# V6: a stored time lost its error bound

State: fixed

**Found by** models, by trying the documented limits and in a review of the engine.

**How it showed.** False violations. A token issued at 0 ± 400 ms with a life of `ttl * 1s` was "expired" at 60.1 s. A window took its first event's time as
exact if the later ones were. So did a deadline with `since`.

**Cause.** A bad bound was remembered for the rule's longest duration, which in `ttl * 1s` is a second. A usual bound was not remembered at all, and was allowed for
only if the later event had one too.

**Fix.** A deadline carries the bound of the time that it counts from, since the race judge of V2. A bad bound is remembered for the sum of the rule's durations, and
for at least a day if the rule computes one. And a failing guard allows for the bounds of the steps that its row remembers.

**Tests.** `StoredTimesTest`, `SmallRacesTest.aDeadlineIsAsUncertain...`.

**Cost.** One more lookup for each failure in a rule that stores times. A rule that computes a duration keeps an entry for a day for each binding with a bound over 4 ms.

What it left, a stored time whose step the row had forgotten, is part of [W23](W23-races-that-meet-other-doubt.md).
