# N6954: the scout forgot an event, and reported a false violation

State: fixed

**Found by** a tester, which is a model, with seed 12820000091 at 00940112, and by CI on the same commit, with seeds 302, 7081 and 8253. It came in with b459ccb6a, and was in no release.

**How it showed.** One violation's ID had two messages. The scout had judged a step without an earlier event of its key, and so from the wrong state.

**Cause.** The scout keeps a list of events for each key, and frees its memory from the oldest block on. A list ends at its first freed cell, which is sound only while cells lie on a list in the order of their places.
Taking events in columns linked each chunk type by type. So an old event of one type could lie in front of a newer one of another, and freeing the first cut the second off.
Nothing stated that order as an invariant. The scout's random tests have 200 events, and seldom free a block in the middle of a stall.

**Wrong guesses.** That a returning source's batch had not been shown to the scout, or that the new search of the index had ruled the event out. A print showed that it had been taken, and was missing from the list.

**Fix.** A block is kept until every event of every chunk that touches it is old. `Trail.add` says why.

| Not used | Why |
|---|---|
| Linking in the order of places | It gives up the loop over one type, which is where the columns gain |
| Inserting a cell at its place in the list | Quadratic for a busy key |

**Test.** `ScoutTest.anEventIsNotForgottenWithAnOlderOneOfItsKey` gives the false violation without the fix. All four seeds pass.

**Cost.** Up to one more chunk, of 1,024 events, stays in memory.
