# N283: a late event with an exact time allowed nothing for the other steps' bounds

State: fixed

**Found by** two models, one on real processes and one with a search of small random rules.

**How it showed.** An exact late `unlock` was stamped 30 ms after an `open` with a bound of 50 ms. The violation stood.

**Cause.** Only a late event with a bound of its own was widened by the usual 50 ms, and smaller bounds than that are not noted.

**Fix.** An exact one is widened too, unless its shard has met no bound.

**Test.** `LateEventsInRacesTest.itMayHaveComeBeforeAFailureThatIsStampedEarlier`, which fails without the fix.

**Cost.** Such an event may withdraw a true violation that is up to 50 ms earlier.
