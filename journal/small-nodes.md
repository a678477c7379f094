# A node that is small, cold or idle

All figures are from a busy machine, and each is one run.

## The compiler is a cold node's largest cost

In its first minute under load, the optimising compiler took about a quarter of a node's CPU: more than the lanes and
the network together. Three nodes and the load shared 4 cores, at `--rate 200000 --sources 500 --seconds 62`.

| JVM options | CPU-s per million | A node's share of a core in each 20 s |
|---|---|---|
| The defaults | 7.9; 7.3 | 82, 41, 34%; 73, 37, 37% |
| Ten times the calls before the optimising compiler | 7.8 | 77, 41, 39% |
| **`FreqInlineSize=100`, `InlineSmallCode=1000`** | 6.2; 6.1 | 55, 35, 33%; 58, 34, 31% |
| Both | 6.4 | 52, 37, 38% |
| 60 and 500 | 6.2 | 53, 35, 35% |
| 100 and 1000, with most loop optimisations off | 5.9 | 54, 33, 30% |
| 100 and 1000, with an AOT cache from a node under load | 5.9 | 53, 31, 33% |

By default the compiler inlines the same step code into caller after caller, and compiles it all again whenever a new
branch is met. Smaller units cost half as much, and the shards' own time did not grow. Compiling later only left the logs
and the network in slow code for longer. The last two rows are within the noise of the third.

The AOT cache also made `up` ready in 1.8 s instead of 2.3 to 3.4. It was not taken: the build would have to run a cluster
under load, for a target of 5 s that is already met. On one-core nodes the serial collector gave 8.8 CPU-s per million
against G1's 8.4, so G1 stays.

## Idle

No one thing wakes an idle node. It woke about 330 times a second, for about 70 µs each, since each time its caches are cold
and much of its code is still interpreted. Three nodes, with the Tallyfin rules and no source, in percent of a core for each:

| | First 30 s | To 60 s | To 120 s | To 175 s |
|---|---|---|---|---|
| The start | 7.5 | 5.5 | 4.4 | 3.3 |
| Aligned timers, the options above, and a longer tick in the lanes | 5.2; 5.1 | 4.2; 4.1 | 3.1; 3.2 | 2.6; 2.5 |
| With the logs' heartbeats at 200 ms as well (`small-nodes/slower-heartbeats.patch`) | 4.9 | 4.0 | 3.0 | 2.3 |

Periodic tasks now run at multiples of their period, so the heartbeats of all of a node's logs share one wake-up and one
write. Alone, that took the network's thread from 102 to 68 wake-ups a second, and the second half-minute from 5.1 to 4.1%.

Of the last 2.6%, the compilers have 0.65, the logs 0.5, the controller 0.45, the network 0.35, and shards, the search for
dead spools and the disk the rest. We guessed that the heartbeats were most of it. Halving them gains 0.25, and would double
the time to notice a failure, so they stay, and the target of 2% is missed. With only the quick compiler the start's build
gave 2.6% in its second minute instead of 3.4, which is no option for a node that may get load. To go much lower, lanes
would have to stop writing frontiers while no timer is due anywhere.

## Small posts

Of `up` (2.7 s), `rules apply` with 3,000 rules (1.9 s), `status` (0.3 s with them) and posts of 10,000 events (1.3M a second),
none stood out. Small posts did. A lane committed early only for its first 24 replies of a tick, and not at all while an entry
was in flight, so 16 clients waited 33 ms each. A client that posts sends nothing until it has its answer, so a post now
always starts an entry, or joins the one that follows the entry in flight.

| Events a second, from Python clients | Before | After |
|---|---|---|
| 16 connections, 2 events a post | 1,100 | 2,800 |
| 8 connections, 100 events a post | 40,000 | 102,000 |
