# H9: sources that a full node turned away were blamed as silent, and stayed out

State: fixed

**Found by** a model that ran a stress test on real processes.

**How it showed.** Three nodes had the open files for 1,500 sources, and two had not. After one was killed, 200 live sources were called silent, with gaps. Two minutes after
its return they were still out, while it had 4 connections.

**Cause.** Only a fixed limit of 17,000 moved a lane, and no lane heard of a refusal.

**Fix.** A source that is turned away takes a [detour](L10-unreachable-primary.md) through any node that has room, so the cluster's limit is the sum of its nodes'. A node that
has to refuse a detour tells the lane, which counts no silence for the next 5 s. `status` names a node that turns sources away.

A refusal by the primary itself stops no clock. Sources on detours keep trying the direct way, so one full node would keep a dead source from ever becoming a gap.

**Test.** `UnreachablePrimaryTest.aSourceThatEveryNodeTurnsAway…`.

**Cost.** While the cluster is full, the lane cannot tell which source was refused, so its rules also wait for one that is really dead.

**Left.** Emitters of earlier releases take no detours, and are still blamed.
