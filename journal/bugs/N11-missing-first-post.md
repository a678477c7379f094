# N11: a numbered source's missing first post was not caught

State: fixed

**Found by** a tester of the clients, a model, on real processes.

**How it showed.** `sequence=1` arrived before `sequence=0`. It got 200, there was no gap, and the missing event gave a false violation. Number 0 then got 410.

**Cause.** An incarnation started at whatever number came first.

**Fix.** It starts at 0. Any other first number gets 409 with `next_sequence` 0, and is a gap unless the missing posts follow at once. Taking the post and logging a gap
would have broken no client, but would have blinded the rules at each start of one that counts from 1.

**Tests.** `RefusedTimesTest.aMissingFirstPostIsAGapUnlessItComes`. `RetriesTest.aFirstPostThatIsOvertakenIsNeitherSkippedNorTakenForARepeat` replaces a test that
demanded the 200.

**Cost.** A client that starts at another number must start at 0. After a cluster is founded anew, running clients get 409, and go on with a new incarnation.
