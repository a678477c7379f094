# N7503: one node that kept stalling stopped every rule on a posted type

State: fixed

**Found by** a tester, which is a model, in a record of clients' requests on 0.4.0.

**How it showed.** A node with no posts ran for 60 ms in each 0.3 s. For all 40 s, none of 33 timeouts got a verdict. There was no gap, and `status` could list no wait. A node that was stopped outright cost only seconds.

**Cause.** The port joins stalls that are under 100 ms apart, so the node's promise stayed at the start of the first. The lane bounded its wait only for a node that was silent, and this one answered.

**Fix.** A node is also overdue once its promises have been over 3.8 s old for 1.2 s, which is the same 5 s. That is a gap, and `status` names the node. It covers any reason for such a promise, such as an overloaded port or a very unsure clock.

A promise's age alone would not do: after a pause of the lane itself, every node's is old.

**Test.** `PostWatermarkTest.aPromiseThatStandsStillIsAGapAndItsNodeIsNamed`.

**Cost.** While the node stutters, failures that a delayed post could explain are suspects, as they are while it is stopped.
