# N6055: a client whose answer was lost is blamed for the events that waited behind it

State: open

**Found by** a tester, which is a model, with a checker that is not in this repository, [under faults](../promises-checked-for-0.4.0.md). A script then showed it alone, and its control passed.

**How it showed.** A numbered client posted without times, one post at a time. What a node sent it was dropped for 1.8 s, so an accepted post had no answer. After its timeout of 2 s it sent that post to another node, with the events that had waited.
Those were dated 2 s late. Seven false violations stood, a true one was missed, and there was no gap.

**Cause,** by reading. `SilentClients` tells of a connection only after 2.2 s, and forgets one that closes sooner. [N5001](N5001-poster-cut-off-from-every-node.md) calls such a short cut a true limit.
Here it is not: the lane sees a repeat come 2 s after its original.

**Test.** None in the suite.
