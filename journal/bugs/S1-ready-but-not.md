# S1: `/readyz` and `status` said ready while nothing was accepted or judged

State: fixed

**Found by** three models, in a review of the server, a stress test and the runbooks, on real processes.

**How it showed.** With a lane's backup dead, or every disk full, `/readyz` was 200. With five copies out of memory and 128 s of lag, there was no wait. Nor was there one
when the logs were an hour ahead of the cluster's time, and every post got 422.

**Cause.** Readiness asked only whether each lane's primary answers, and no wait looked at shards.

**Fix.** One function says why a lane accepts nothing, for `/readyz`, `ready` and the waits: it does not answer, lacks its second copy, is ahead of the time, or applies
backpressure. A live copy that is not running is a wait ([L1](L1-replacing-machines.md)). If there is no other wait, a lag of over 10 s is one.

**Test.** `UpAndNodeTest.aLaneThatHasLostItsSecondCopyIsNotReady`.

**Cost.** `/readyz` is 503 during backpressure, as its documentation always said. A load balancer that follows it then takes every node out, so `/healthz` is the one for that.
