# W26: a container's own uptime erased an outage

State: fixed

**Found by** a model that ran nodes in time namespaces, which have the host's boot ID and an uptime of their own. Containers under lxcfs are the same.

**How it showed.** Every node was down for over a minute, and every wall clock was right. Cluster time came back almost where it had stopped, with no gap. Two charges that were over 50 s apart broke "at most once in any 50s".

**Cause.** A node takes the machine's uptime for a witness of how long it was down, if the boot ID is unchanged, and a witness overrules wall clocks. Once the new container had run a little longer than the old one,
its uptime looked like the old one's continuation. The node's monotonic clock had counted the whole outage, but where the two differed the uptime was believed, since a suspension stops only the monotonic clock.

**Fix.**

- No suspension makes the uptime count *less* than the monotonic clock. If it has, by over 250 ms, and the wall clock does not bear it out, it is no witness.
- A time namespace may shift both clocks alike. So its shifts are part of the boot's name, and readings under other shifts are not compared.
- A vote without a witness used to be a gap only if the boot ID had changed. Now it always is, so an uptime that went back, or is missing, needs no case of its own. That removed one kind of vote.

The time then comes from the wall clocks, and the outage is a `clock` gap unless an emitter ran on or another node's machine can tell.

| Option that lost | Why |
|---|---|
| Subtract the namespace's shift, to get the host's uptime and need no gap | An earlier release saved the shifted uptime. The difference would pass for a suspension of the host's whole age, and cluster time cannot go back. It does not cover lxcfs either |
| Believe the monotonic clock where the wall clock bears it out | It would spare the gap under lxcfs, but is one more rule about whom to believe, in the code that has had the most of those go wrong |

**Test.** `ClockHolesTest.everyNodeComesBackInAContainerWithAnUptimeOfItsOwn`. The namespace's shifts were tried on real processes only, since a test of them needs root.

**Cost.** In such containers a restart of every node is a gap, as a reboot of every machine is.
