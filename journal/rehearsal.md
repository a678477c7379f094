# A node rehearses before it takes work

## The problem

A cold JVM under full load spends half of a core on compiling, while its code runs at a fraction of its speed. One-core machines fell up to 17 s behind, and 256 of them [collapsed](hundreds-of-machines.md).
`CompilerWarmUp` fed a router and an engine in memory. It never ran on one core or under 8 GiB, and left out lanes, links, disks, TLS and the verdict log.

## Options

Two nodes with TLS, on a core each of a busy machine, got 200,000 events/s at once. Every verdict was right. The first three rows are from an earlier commit, and each figure is one run.

| Start | The compilers' CPU-s under load, a node | Worst alert, s |
|---|---|---|
| Cold | 8.2, 8.0, 8.5 | 3.4, 2.4, 2.5 |
| An AOT cache, trained under load. It holds profiles, but no code | 6.4, 6.4 | 2.7, 1.4 |
| `CompilerWarmUp` first | 5.8, 7.7 | 1.3, 1.9 |
| Cold, for 25 s | 8.0 | 3.4 |
| **A private cluster first**, for 25 s | 4.3 | 1.1 |

In the last pair, a node took 57 and 81% of its core in the first two periods of 5 s, where the cold one took 98 and 90%. That run still had 96 sources, and the storm described below.

## The design

Three nodes run inside the process, with their own key and folder, on loopback. Thirty-two real emitters send 12,000 events/s. It ends once the compilers work for under 150 ms of a second, or else after 45 s. In its last seconds one node is stopped,
so that a failover's classes are loaded too. A failure of it is only logged.

| Question | Choice |
|---|---|
| Before joining, or beside the real node? | Before. On one core it takes all the CPU, so a member would be called slow, and a voter would cause elections |
| At every start? | Only at the first. A node that restarts is needed at once, and compiles no more slowly on its real backlog |
| On every node? | On one that has a machine to itself, or 8 GiB. Nodes that share a host would starve each other, and `up` and `demo` must start in seconds |
| With the cluster's own rules? | A new node has none yet. Rules are interpreted, so the same code serves all |

**Wrong guesses.** That fewer events would leave the compiler more time: 2,000, 5,000 and 15,000 jobs a second all still compiled after 35 s on one crowded core. Connecting 96 sources took 12 CPU-s by itself, which is why there are now 32.
And the first traffic blocked its own hot key by accident, so it rehearsed a storm of 25,000 violations.

On six machines of four cores it took 29 s on one, and up to 47 s on one that lost half of its CPU to its host.

**Cost.** That wait, once for each node, and about 300 MB that the process does not give back at once.

It now [lasts up to 90 s](bugs/N6752-slow-machines-skip-their-rehearsal.md), and one source stalls at times. On 64 machines the latest alert of a cold start then took [1.4 s](where-the-time-goes-on-machines.md).
