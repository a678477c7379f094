# N40: on two machines, one failed link still stopped every alert

State: fixed

**Found by** a model that tried to break the fix of [H1](H1-one-link.md) on real processes.

**How it showed.** Two nodes were on one machine and one on another. With a link to the lone node cut, no alert came, and `status` said falsely that no other node could take the work.

**Cause.** The leader chose which end to blame before it asked whether the cluster could do without it. And a node that only the leader cannot hear is down for everyone.

**Fix.** The end that can be spared is blamed first. Voters knock at members that are down, and report those that answer. If the cluster has no pair without such a node, the leader gives the
first seat of a new generation to a voter that hears it, which then shuns the old leader. Handing on the lead without that evidence would go round for ever when a machine is really down.

**Test.** The cases of `OneLinkTest` with two machines.

**Cost.** Each voter sends a knock a second to at most 16 members that are down.
