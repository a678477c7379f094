# N6451: the leader of 282 small machines had no idle time, and kept being replaced

State: fixed

**Found by** a run on [300 machines](../hundreds-of-machines.md). Before any load, the leader changed every 3 s for two minutes. Later a failover waited 2.5 s for it.

**Cause.** It had some 2,000 exchanges a second, each in packets of its own, and a packet in a tunnel costs 0.2 ms. The simulator had counted them, but charges nothing for them.

**Fix.** Probes and samples share the heartbeat's packet, and the leader is asked neither for tokens nor by lanes. [Lane nodes](../lane-nodes.md#the-leader-and-the-voters) has the figures.

The time that a push of the leader's clock is taken to have begun was a fixed 500 ms back, which is too little once probes are rarer than five a second. It now follows their period.

**Test.** `GrowthTest.aSettledClusterAsksLittle`, and `LargeClusterTest` for a lane that is cut off and one that stalls.

**Cost.** In a large cluster, clock bounds are wider by up to half a millisecond for each second between heartbeats, and rest on fewer readings.
