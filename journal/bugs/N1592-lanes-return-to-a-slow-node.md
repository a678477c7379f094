# N1592: lanes kept returning to a slow node

State: fixed

**How it showed.** One of [six machines](../six-machines.md) lost 1.6 of its four cores to its host. Its lanes left, came back 30 s later, and left again. That happened some twenty times on two such machines, each with thousands of TLS handshakes.

**Cause.** A slow node seems well once its lanes have left. It was forgiven after 20 s, and was then the emptiest node.

**Fix.** For 3 minutes after a node was slow, the balancer moves no copy and no lane with sources to it. The time doubles with each relapse, up to 48 minutes. Repairs use it only if no other node can take the copy, and pieces of its own ranges may stay on it.
No lane with sources is moved to even the nodes out while some range is over a second late.

**On six real machines,** two were then called slow in 15 minutes, and no lane went back and forth.

**Not chosen.** To call the node slow for longer would also keep it from being a spare in a failover, and would stop the eviction of any other node meanwhile.

**What remains.** A new leader forgets which nodes had been slow. Nodes do not report the CPU time that their host withholds.

**Tests.** In `RepeatedAssignmentsTest`: `aNodeThatWasSlowGetsNoWorkBackForMinutesAndTwiceAsLongTheNextTime` and `aNodeThatWasSlowTakesTheCopiesThatNoOtherCan`.
