# H12: with most voters down, a lane stopped accepting after 5 s

State: fixed

**Found by** a model that reviewed the cluster's code, and reproduced it in the simulator.

**Cause.** A lane that cannot hear most voters holds its frontier, and it admitted only 5 s past that frontier.

**Fix.** While it is cut off, it admits 5 s past what the shards have taken in. They report that they only wait for the frontier, and keep the input on disk.

**Test.** `MinorityLaneTest`.

**Cost.** The log and the shards' spills grow for as long as the voters are down, until a disk is short.
