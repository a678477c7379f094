# N810: a seed that was excused from one invariant was checked for no later one

State: fixed

**Found by** reading `SeedsTest`.

**Cause.** A run ended at its first broken invariant. If `seeds.csv` named that one, the test was a skip. `SCOUT_AGREES` and `RECOVERS_FROM_OVERLOAD` are checked as the run goes, so their seeds never reached the oracle.
The seed of N520 was excused from every invariant.

**Fix.** A run has an `Excuse`. A breach of that invariant is noted, and the run goes on. Any other ends it and fails the test. `PROGRESS` and `NO_CRASH` cannot be excused, since nothing can be checked after them.
The excuse is a scoped value, since handing it to every check would have changed a dozen classes.

**What it showed.** Of the ten excused seeds, only 97001834 broke a second invariant, by the same withdrawal as its first (N743). So a seed may name several.

**Test.** `ExcuseTest`.

**Left.** A seed is excused from every breach of its invariant, not just the known one. And any change to an actor gives each seed another history. An excused seed may then pass, which is allowed, and any other may meet an open bug, which is not.
