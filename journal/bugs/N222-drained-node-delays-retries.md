# N222: a drained node that still ran made its clients wait, and their retries were blamed

State: fixed

**Found by** a model that followed the runbooks on real processes.

**How it showed.** With no fault, 46 false violations from 16 s after a drain, with no gap. Each capture had gone to the drained node 0.7 s before its deadline, got a 503 with `Retry-After: 1`, and was accepted by another node 1 s later.

**Cause.** Lanes await retries for 15 s after a node has left, and then hear no more of it. But it goes on answering until someone stops it, and its `/healthz` kept it in load balancers. The delay was one that the product itself had asked for.

**Fix.** A drained node fails `/healthz`, and answers at once with `Retry-After: 0`. It then delays a post no more than a closed port does.

Exiting was weighed. A supervisor would start it again and again, and each start keeps posts for some seconds.

**Test.** `UpAndNodeTest.aDrainedNodeIsNotHealthyAndKeepsNoClientWaiting`.

**Cost.** A client that knows only that node, and obeys the header, retries without a pause. A liveness probe restarts a drained node.
