# N855: an expired mark made a new one in some twins only

State: fixed

**Found by** `SieveIsInvisibleTest`, at seed 240, in one case of a thousand.

**How it showed.** Two engines with the same input had different digests for a rule under a gap, from one event on. Their verdicts were the same. In a cluster it would have counted as a digest mismatch.

**Cause.** An engine removes an expired mark at its next cut. `Marker.note` asked whether a binding had any mark, expired or not. An event 0.19 s after its key's mark had expired left a new mark in the engine that had had no cut
in between, and none in the other.

**Wrong guess.** That the sieve had kept an event from the engine. The event had been forwarded: the sieve only makes passes end at other times, as two twins' do.

**Fix.** For a binding with no row, only a mark that is live at the event counts. That is what an engine with a cut in between already did.

**Test.** That seed, which the test always runs.
