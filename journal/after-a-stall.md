# After a stall, third attempt

**Neither target for a pause is met.** A pause of 10 s takes 23 to 26 s to work off, where 15 are allowed. After one of 60 s the cluster now gains steadily, at a pace that would take about 135 s, where 90 are allowed.
A kill and a cold start no longer cut ranges. 3M events/s was not measured again, since its one command had an error. [The fourth attempt](catching-up-measured.md) follows.

## The problem

[The second attempt](pausing-twins.md) ended with a suspect, [N6203](bugs/N6203-ranges-are-cut-during-a-catch-up.md). It was one cause of several: with no cuts at all, neither pause was worked off.

All runs are of four nodes with three cores, at 2M events/s from 40,000 sources, with temporary counters. **Each is one run, with its verdicts unchecked,** and was stopped 20 to 85 s after the fault.
The outcomes are the lag in `status`, which the alerts' p99 follows by some seconds. "Withheld" is the CPU time that the host kept back, of 1,300 to 3,200 s.

| Build | Fault | Withheld | Outcome |
|---|---|---|---|
| Before | Kill | 70 s | Worst p99 in 5 s: 6.6 s in the cold start, and 3.7 s after the kill. 12 copies had become 16 by the 11th second |
| Before | 60 s | 108 s | 84 s behind after 23 s, and standing still |
| N6203 | Kill | 1 s | 1.6 s in the cold start, and 1.9 s after the kill. No cut |
| N6203 | 10 s | 11 s | 31 s behind after 23 s. A range had been cut a second before the pause |
| N6203 | 10 s | 328 s | 20 s behind after 24 s |
| N6203 | 60 s | 14 s | 78 s behind after 59 s. No cut. Twins woke after 24 s |
| No cuts | 10 s, twice | 746 and 1,114 s | Behind before the pause |
| No cuts | 60 s, twice | 575 and 401 s | Stood still from 15 to 30 s after it, which showed [N6600](bugs/N6600-a-stopped-feed-rests-for-half-of-the-stop.md) |
| No cuts, blocks of 2 s, cached writes | 10 s | 87 s | Every range within 2 s after 15 s |
| N6600 | 10 s | 76 s | Within 2 s after 26 s. A node lost its lanes after 14 s |
| N6600, blocks of 2.5 s, more retries, twins that copy at 10 s | 10 s | 100 s | Within 2 s after 23 s. No lane moved |
| N6600 | 60 s | 24 s | 84 s behind after 80 s. Twins woke, lanes moved, and a range was cut after 45 s |
| Final | 10 s | 72 s | Within 2 s after 23 s. It had been 10 s behind before the pause ([N6601](bugs/N6601-a-long-collection-is-taken-for-a-failure.md), [N6602](bugs/N6602-a-lane-moves-in-a-cold-start.md)) |
| Final | 60 s | 5 s | 65 s behind at first, and 41 s after 54 s. Nothing moved, and twins stayed paused |

The two kills ran while the host was differently busy, so only the missing cuts are surely the fix's. Cold starts since N6203's fix had a worst p99 of 1.5 to 2.7 s where under 110 s were withheld, but for two, of 3.5 and 15 s.

## The changes

| Change | Its own effect |
|---|---|
| A catch-up raises no range's demand, and a lane's sample counts by event time | No cut for size in any catch-up since, nor in a cold start's first 25 s. No pause got shorter |
| A delivery earns a feed rest for at most 100 ms of work | The standstill was in three of four pauses of 60 s before, and in neither of two since |
| A twin stays paused while its leader's lag is within 4/3 of its first | On two nodes, leaders went from 0.9 times the load to 1.7, and from 2.3 reads an event to 1.5. The next two changes were in that run too |
| Blocks of 2.5 s, not 3.5, while a lane is over 5 s behind | Not measured alone. No lane moved in the catch-up in the four runs with shorter blocks. Sources had to connect again in most of the others |
| After a stall of 8 s, a clock reading that is 40 ms slow gets four retries | The mean pass's late bound after 10 s was 39 to 56 ms in one run, against 40 to 112. In the final run it reached 99 again. On two nodes it was 36 against 40. **So no gain is shown** |
| The balancer waits for as long as the stall lasted, not 15 s | Not measured alone |

## Where the time goes

This is the final run, from 10 to 52 s after the pause of 60 s.

| | Measured | Limit, and how it was counted |
|---|---|---|
| Pace of the slowest range | 1.5 times the load | About 5: in calm the six leaders take 1.05 cores, and lanes 2.2 |
| The same for one thread | | 3.3: the hot range takes 0.3 of a core in calm |
| Cores in use | 6.7 to 8.4 of 12. Shards 2.7 to 3.7, lanes 2.4 to 4.1, and the rest 1.3 to 1.7 | |
| A leader's time | 56% in turns, and 44% waiting for input. None waiting for spills or memory | |
| A feed's time | 68% waiting for room at a copy, 21% routing or resting, and 11% reading the disk | |
| The fastest and the slowest range | 10 to 11 s apart, which is what the feeds' queues hold | |
| Why the last is last | More work. Its thread takes 0.7 to 0.9 of a core, and the others wait for it at the common cursor | |
| A step's cost | 360 to 435 ns, at 1.7 to 1.9 reads an event | 210 ns in calm, at 1.2 |
| Alerts, in the last 5 s | p99 44 s. The typical one was not recorded | |

## What stands in the way

- **One thread, at twice the calm cost.** Over a stall of 60 s drift alone widens a clock's bounds by 75 ms, so each pass reads 300 ms around itself, and memory ends a pass at about 400 ms. The hot range would have to be cut beforehand, at about 0.15 of a core and not 0.25, or a pass be charged only for the events that leave the sieve. Neither was tried.
- **Three of the 15 s are dead.** Lanes wait for sources that may have started in the stall, while 22,000 connections arrive.
- **Long collections** ([N6601](bugs/N6601-a-long-collection-is-taken-for-a-failure.md)).
- **The default buffer does not last 60 s at this load.** 100 sources emit 10,000 events a second each, and 32 MiB hold 460,000. The runs of 60 s since N6600 had `--buffer-kib 65536`. On two nodes with faster sources, a pause of 30 s dropped 2M events, with no false or missing verdict.
- **A paused twin still slows a failover.** It trailed by 28 to 47 s after a pause of 10 s, and by 116 s after one of 60.

## What failed

| Tried | Outcome |
|---|---|
| Writing logs through the page cache, so that feeds need not read the disk | The disk's threads took 1.9 to 3.1 cores, against 0.4. Reads were not the limit |
| Blocks of 2 s always | The one run within 15 s had them. But on two nodes lanes then took only twice the load, and needed 15 s themselves. In calm every source would also have to be told its credit |
| A twin takes its leader's state once it trails by 10 s, not 45 | Twins were level 23 s after the pause, where they had trailed by 34 s, and then trailed again by 10 s. One run cannot show that it is safe, since the twin has no state meanwhile. It was left out |
| Wrong guess: the standstill was the disk, which all four nodes shared | A counter showed one feed that could read, and did not |
| Wrong guess: lanes moved because a node was called slow | The log said "the other copy is silent". A rule against that verdict was written and thrown away |
