# N520: the scout reports a violation that the engine calls a suspect, under a silent gap

State: open

**Found by** a search of 300 seeds with only faults of sources and moves. It is older than the change that the search was for: 8f41992a fails the same seed in the same way.

**How it showed.** Seed 520205 breaks `SCOUT_AGREES`. An instance enters a state at 0.4 s that no event leaves, and whose only line fails. One source's host is lost at 2.6 s, and
another's at 8.4 s. The instance fails at 11.2 s. The scout reports a violation, which is right, since the second source's types cannot change that state. Once that source is a gap,
the engine calls the same step a suspect.

**Cause.** Not traced. It looks like [V23](V23-violation-or-suspect-by-chance.md), where the engine knows less of an instance's past than the scout, but has none of that bug's conditions.

**Test.** That seed is in `seeds.csv`, with the faults of the search.
