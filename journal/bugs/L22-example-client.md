# L22: the example HTTP client lost every event after one 422

State: fixed

**Found by** a model that reviewed the HTTP interface, and reproduced it on real processes.

**Cause.** A 422 uses up its numbers, and the client did not advance, so the cluster took each later post for a repeat.

**Fix.** It takes `next_sequence` from a 200 or a 422. After any other answer, or a call that was interrupted before one, it starts a new incarnation. For a 400 that is a precaution: other events under the same numbers might pass for the mended post, but that was never reproduced. It also retries a proxy's 5xx.

**Test.** `RunningClusterTest.thePythonExampleGoesOnAfterARefusal`. **Cost.** A post that the example sends again, mended, keeps its gap.
