# Pausing twins, and what else a stall cost

**No target is met in three runs of three.** The last section has the final runs, which were worse than the best ones before them. [The third attempt](after-a-stall.md) follows.

## The problem

[The first attempt](catching-up.md) changed twelve things on noisy runs, and could not say what limited a catch-up. So `bench/timeline` came first. Temporary counters added, for each pass, its bounds, the events shown and settled, spills and CPU.

All figures are from four nodes of three cores, at 2M events/s from 40,000 sources, unless they say otherwise. **Each is one run, with its verdicts unchecked,** except in the last section. The host withheld over 200 CPU-s from two runs with a pause of 60 s.

After a pause of 10 s, the cores were nearly all busy, and three things took them:

| Stage | Seen |
|---|---|
| The first 6 s checked nothing | 140,000 connections were accepted. Threads other than lanes' and shards' took 4 cores, and the load took 18 of its 20 |
| An event was then up to three times as dear | 570 to 830 ns a match against 250. Late bounds reached 500 ms, and 2.5 events were read for each settled |
| Twins took up to 40% of the shards' CPU | They were meant to rest |

Twins rested only while a leader had a backlog. But level twins share the feeds' cursor, so a leader that got ahead ran out of input, had no backlog, and let its twin run.

## The changes

They were measured in three groups, so a row's own gain is a count, and not a time.

| Group | Change | Its own effect | Alerts prompt after a pause of 10 s |
|---|---|---|---|
| None | | | About 30 s once. In two runs, not in 30 s |
| 1 | A crowded lane's sources take turns to ask for the directory | 140,000 connections became 29,000 and 66,000 | 18 s, and over 21 s |
| 1 | [Slow readings are ignored](bugs/N6201-directory-readings-widen-bounds.md) | The widest late bounds fell from 500 ms to 116 and 49 | |
| 2 | `TwinPause`: a busy twin takes no input and no turns while its leader is 3 s late, and lends its memory | Twins' 2.4 cores became 0 | 12 and 19 s |
| 2 | A pass settles three times its surroundings, and leaves no short remainder | Reads for each event settled fell from 2.0 to 1.5, at bounds of 100 ms | |
| 2 | Leaders are shared evenly among nodes. A late copy starts no checkpoint for growth. An idle log regains its window in a second | Not measured alone | |
| 3 | A log's tail may be 128 MiB, not 48. One block of a backlog is 37 MB | Two of four runs had lost 6 to 9 s to a log that looked slow, on idle cores. Neither of the next two did | 10 and 16 s |
| 3 | A source asks nobody while its crowded lane answers, and its patience starts anew after a stall | No source said hello again after 10 s, as before | |
| 4 | [A stopped lane is not cut off](bugs/N6200-a-stopped-lane-lets-its-whole-backlog-in.md) | See the last section | |

A backlog also adds no lanes now: after a pause of 60 s there had been 17 for 8.

On two nodes of two cores, at 550,000 events/s, group 2 took a pause of 60 s from 46 s of lag after 42 s to none after 32 s. The second run had two ranges, and the first four.

**The cap of 256 sockets was not the cause of a regression.** At 3M events/s from a cold start, 0e96c814 was 29 s behind after 50 s. With all of the first attempt's changes, p99 was 1.1 to 1.9 s from the 25th second on. The cap was not tested alone.

## When a twin pauses

| Rule | Why |
|---|---|
| Only if it takes 3% of a core | The leader may be the slow one. On a node that loses packets, a pause made an alert 6.8 s late in `SlowNodeTest`, and saved nothing |
| After a stall at once, and otherwise only where CPU is short | With cores to spare, a pause only costs a second pass over the log |
| After 10 s, only while the leader gains a second in five | The leader may be slow, or cut off from a lane |
| It says so with a window of 0 bytes | Feeds already wait for no such copy, so no message changed |

**It costs a slower failover.** After a pause of 10 s the twin trails by 20 to 30 s, and needs about as long to catch up. After a cold start it trails for 25 s. In one run on a starved host, a node was killed while its twins trailed by 19 s, and alerts were that late.

## What failed

| Tried | Outcome |
|---|---|
| Passes of 1.5 s, in borrowed memory | 1.3 reads an event in place of 2.3, and no cheaper: 400 ns a match. Copies queued for the room. Alone, an engine took 380 ns an event, and with 0.2% of sources at 500 ms it took 740, 550 and 570 in passes of 0.5, 1.5 and 2.5 s |
| Only keeping feeds from reading for trailing twins | The twins stayed level, so it never applied |
| Pausing in every surge | Twins woke whenever a busy leader was slow to answer, and each read the log again by itself |

`BacklogTest` had been within chance of its limit on routings. Two copies of one slow node could have a cursor each, and twins in a backlog seemed to overtake each other at every step. With both mended, an entry is routed 1.57 and 1.73 times.

## Left

- **One range's thread sets the pace,** at 2.2 to 4 times the load. Ranges are cut at a quarter of a core. A fifth was not tried.
- Lanes take a backlog as fast as they can, on the disk that spills and the twins' reads need too. Pacing them by the shards was not tried.
- **A kill.** The last sources of a moved lane are 2.5 s behind the others, and the worst 5 s had a p99 of 4.1 s, with no twin trailing. That was not traced.
- In a cold start's second 5 s, p99 was 4 to 7 s in most runs with these changes, and 1.5 to 7 s before.

## The final runs

At 8d6d9984, with no counters, and with other changes of the same day. The last column is the CPU time that the host withheld, of 1,600 to 3,900 s.

| Run | Outcome | Verdicts | Withheld |
|---|---|---|---|
| Pause of 10 s | **Missed.** p99 was 14 s in the last period, and had been 10 s for much of the cold start | Right | 145 s |
| The same | **Missed.** p99 was 8.7 s in the last period, 20 to 25 s after the pause | Right | 131 s |
| Pause of 60 s | **Missed.** 106 s behind after 96 s, and losing | Cut off unchecked | 16 s |
| 3M events/s | **Met, once.** p99 was 1.64 s from 30 to 45 s, at 3.12 CPU-s per million. Twins still trailed by 22 s | Right | 74 s |
| A kill at 2M events/s | **Missed.** p99 was 22 s and rising, with 7 moves. No twin was known to trail at the kill | Right | 90 s |

The pauses of 10 s that recovered in 10 to 19 s had 1 to 77 s withheld. So the host may explain these two, but **a regression by the last changes is not ruled out**. Those are N6200's fix, the two changes to cursors, and the need for a shortage of CPU in a surge.

**After 60 s, the balancer is now the next cause.** The standstill was gone: lanes advanced at 3 times the clock, and shards had begun to gain by 10 s. Then 14 copies became 28, and later 38, and shards never gained again.
The cut of a range that seems to fill its thread is allowed in a catch-up. Most likely a backlog makes every range look so, but that run kept no log. The run with a kill also had twice the usual new copies. Look there first.
