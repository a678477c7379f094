# N520: the scout reports a violation that the engine calls a suspect, under a silent gap

State: fixed

**Found by** a search of 300 seeds with only faults of sources and moves. It is older than the change that the search was for: 8f41992a fails the same seed in the same way.

**How it showed.** Seed 520205 breaks `SCOUT_AGREES`. An instance enters a state at 0.4 s that no event leaves, and whose only line fails. One source's host is lost at 2.6 s, and
another's at 8.4 s. The instance fails at 11.2 s. The scout reports a violation, which is right, since the second source's types cannot change that state. Once that source is a gap,
the engine calls the same step a suspect.

**Cause.** The seed has another history since, so it was replayed at 8f41992a. An event of a third source comes 1.6 ms before the failing one. The two race, and the state ignores both, as in [N1240](N1240-harmless-race-inside-a-harmless-gap.md). Later fixes had closed it.

**Test.** `OneVerdictTest.twoSilentSourcesCannotSaveAStateThatNothingLeaves` scripts that history, and was not run on the old commit. With a variable in the rule, it fails if N1240's fix is turned off.
Without one, as in the seed, it passes even then, probably since [each world counts its failures](W21-certain-violations-under-a-gap.md). The seed is no longer excused.
