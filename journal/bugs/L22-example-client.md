# L22: the example HTTP client lost every event after one 422

State: fixed

**Found by** a model that reviewed the HTTP interface, and reproduced it on real processes.

**Cause.** A 422 uses up its numbers, and the client did not advance, so the cluster took each later post for a repeat.

**Fix.** It takes `next_sequence` from any answer. After a 410, or a call that was interrupted before its answer, it starts a new incarnation. It also retries a proxy's 5xx.

**Test.** `RunningClusterTest.thePythonExampleGoesOnAfterARefusal`. **Cost.** None.
