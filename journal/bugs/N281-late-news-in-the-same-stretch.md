# N281: late news that came within a second did not withdraw a failure with a large bound

State: fixed

**Found by** two models, one on real processes and one with a search of small random rules.

**How it showed.** An `open` with a bound of 800 ms was a violation. A late `unlock`, stamped after it but within that bound, did not withdraw it if both were applied in one stretch.

**Cause.** Large bounds were noted only once their stretch had been applied.

**Fix.** They are noted before it is.

**Test.** `LateEventsInRacesTest.itMayHaveComeBeforeAFailureThatIsStampedEarlier`, which fails without the fix.

**Cost.** None.
