# Loops that only separate machines showed

## The problem

The simulator and loopback both passed. On separate machines at full load the cluster then fell over in five different
ways, with no wrong verdict in any. Each was a loop: being behind caused work, and the work put it further behind. The
simulator cannot show these, since its CPU is free.

| Loop | How we knew | What broke it |
|---|---|---|
| A cold node starves its log thread; the other copy takes it for dead; 3,300 sources shake hands again; more starvation | Over 25 failovers in a minute on 6 × 4 at 2M/s, with 22% of a node in TLS set-up on the lane's thread. Sources got gaps by our fault | Ask the node's agent before suspecting its log; double the patience after each handover; handshakes on low-priority threads; emitters keep slow connections; silence does not count during a wave of reconnections. The next run had one needless failover |
| Each held-back source sends its whole backlog again, seven times a second | About 0.55M/s got through on nodes that were 35% idle | The delay grows with the lane's sources, and the window falls to a quarter of what was sent. Not measured alone |
| Each lagging copy makes the lane route the log again | Lanes took 61% of a node in routing; p50 0.8 s but p99 20 to 30 s. A node that returned after 8 s caused 40 s of backpressure | One routing pass with a queue for each copy; re-reads get a third of the thread. The same fault then cost 2.6 s |
| Lagging copies pin the log; the disk fills; checkpoints wait for room; nothing is ever trimmed | Six of eight 8 GB disks at 100%, for good | The log stops while there is still room for checkpoints. Real nodes recover from disks that another file fills and frees. The deadlock itself has not been tried again |
| A range too hot for one core is too far behind to be split | On 128 × 1, one split in three minutes while 100 machines idled | An eight-way split by the shard's own lag fired 40 s after the load began, when emitters had overflowed. [Cutting by the lanes' samples](surges.md) takes under a second |

A sixth is only weakened: once emitters overflow, the reports of what was lost take CPU that an overloaded cluster lacks.
[Drops are cheaper now](doubt-replay.md), and [sources rest and scouts stand down](mass-loss.md) until it has caught up. Near capacity that is still slow.

## Wrong guesses

- That frames would be the main cost. On loopback they are under a tenth, and steps are 60%. They dominate only over
  the tunnelled network.
- That a quarter of the peer's CPU would follow from rows off the heap. The figures that we had for Flink were for two
  rules and a sort for each key. Once we had fused its rules by hand and given it one sort for each task, it took 8 to 9
  CPU-s per million, against our 6 to 8. We step five general rules twice; it steps two fused ones once.
- That a slow node's problem is its own. Every loop above spread through the lanes to all nodes.
- That a late commit had made everything slower. Three full-load runs in a row failed, and an older commit passed on the
  same machines. The change held nothing on the data path. The runs' own logs had the cause: their sources had connected
  in the first six seconds of a cluster that was still growing, and so sat on four to six lanes for good. The older commit
  had happened to reach eight in time. [Sources that move](moving-sources.md) have since removed this trap.

## What to try next

Fuse rules that share a key into one row, as the peer does. Let the second twin apply the first's row changes in place of
stepping.
