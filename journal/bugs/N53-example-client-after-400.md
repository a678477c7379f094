# N53: the example client's next post ended the gap of a refused one

State: fixed

**Found by** a model that tested the fix of L22 on real processes.

**Cause.** After a 400 it used the same numbers for other events, which the cluster takes for the mended post.

**Fix.** It keeps its incarnation only after a 200 or a 422. **Test.** `RunningClusterTest.thePythonExampleGoesOnAfterARefusal`.

**Cost.** A post that is mended and sent again keeps its gap.
