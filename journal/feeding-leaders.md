# Feeding the leaders in a backlog

## The problem

After a pause of 60 s, [leaders waited for input](after-a-stall.md#where-the-time-goes) 44% of the time, feeds waited for room 68% of theirs, and a third of the cores idled.
That mean misleads. All leaders share a cursor, so all but the slowest must wait. What counts is whether the slowest does, and why it is the slowest.

So [temporary counters](feeding-leaders/counters.patch) gave each copy's time in turns, its CPU, its idle time and its spills, and each feed's cursors.
The real runs were of three nodes with three cores and 10 GiB, and 3,000 sources. Three cores of load could send only 3M events/s, which hid the shards' pace.
The patch can therefore also hold the feeds, so that a backlog lies in the log. **Each figure is from one run, on a shared machine.**

| Seen before, after a pause of 40 s at 1M events/s | |
|---|---|
| The hot range's cost for a second of events | 0.24 of a core, against 0.17 for the others and 0.13 in calm |
| Its idle time, while the lanes were 5 s or more ahead of it | 0 to 17% |
| Its spills | 101 MB, once |

At full size, one node used 2.8 of its 3 cores all through a catch-up, and the others 1.6 to 2.2. So the slowest leader seldom waited for input. It had more work than the others, and shared its node with too many of them.

There is no timing of the old build with a backlog in the log, since the one such run had a crowded machine. So the gains below are counts and idle times, and not a ratio of paces.

## Room for input

| Change | Why |
|---|---|
| A late copy lets a lane run 3 s ahead of its work, not 1 | One turn could use up all that was there |
| It acknowledges before a turn too | Input is taken only between turns, so a window's worth came in every second turn |
| `InputRoom`: half of a node's memory for input follows each copy's bytes for a second of events | A block is a stretch of time. The parts add up to the same total, and one that grows waits for the others to let go |
| The inbox may use what the lanes' windows leave | Windows end at 16 MiB each, which left a third of a large node's part unused |
| A late copy that has work spills nothing | It takes no more while it is full |
| Only bytes that have not arrived count against a node's link | A full or paused copy kept its neighbours to one delivery for each acknowledgement |
| The time of a read counts as a feed's rest | The thread is free meanwhile |

`BlocksOfABacklogTest` pauses every node for 30 s, with 70% of the events on one key. The simulator is deterministic. These are the megabytes spilled, when the first block was still 13.5 s long:

| A node's memory, MiB | 40 | 56 | 72 | 96 |
|---|---|---|---|---|
| Equal parts, and spills with work left | 3.8 | 3.8 | 3.7 | 3.3 |
| Equal parts | 3.1 | 3.1 | 3.0 | 2.9 |
| Parts by rate, and spills with work left | 3.3 | 3.0 | 1.4 | 0 |
| **Both changes** | 2.9 | 2.6 | 1.4 | 0 |
| Both, and a full inbox takes only from the very slowest lane | 10.3 | 2.0 | 1.7 | 0 |

The old build spilled at 192 MiB, and not at 256. The use of the windows' room changes nothing at these sizes, so only arithmetic supports it. The last two rows of the first table were not measured alone.

### With the bounds of five minutes

Those runs had narrow bounds. With the drift made seven times as large, a pause of 45 s at 1.2M events/s gave bounds of five minutes, and **the slowest leader idled a quarter of its time again.**

| Cause | Change |
|---|---|
| It must hold two blocks and a race on either side, 6 s in all. Its inbox counted as full, since there was no room for every lane's next window at once. So it asked for more only when it was idle | A full inbox makes room lane by lane, the slowest first, as far as it fits. The bound is the same |
| Paused twins' batches stayed in the feeds' queues. That left a leader 4 MB at one lane, which then had to read and route on demand | A twin that pauses starts new sessions, so the feeds drop what they had for it |

With both, the four slowest leaders idled 0 to 7%, and the pace went from about 1.5 times the load to 2.1. That is one run each, with verdicts unchecked, and the engine changed between them too.
Both runs were far behind from their cold start, and had three leaders on one node and none on another. The first change has no test, since a simulated turn takes no time.

A third run, at 1M events/s from a calm start, had two leaders on each node. They judged 60 s of backlog and the load in 20 s, and the four slowest idled 0 to 2%. Twins were level 12 s later.

The first two cold starts showed [N7951](bugs/N7951-a-twin-pauses-for-a-scout.md).

## The hot range

| Option | Outcome |
|---|---|
| Decode its input on a second thread | Not built. An engine has no threads, which the simulator relies on, and decoding is a sixth of a pass |
| Let the paused twin judge half of the positions | Not built. Each would then lack the other half, and neither could take over |
| Cut it in the catch-up | [Tried before](after-a-stall.md). The pieces copy rows and read the log again, just when there is no CPU |
| Start with a range for each core | Not built. Every idle cluster would pay for it, and the hot key would still share a range |
| **Cut it beforehand, sooner** | Chosen |

A range is now cut in calm if it needs over 0.15 of a core, not 0.25, and over 2.4 times the leaders' demand for each core, not 3. On 12 cores that is a fifth of the work. The hot range has 22% to 29%, so a quarter had caught it only by chance.
Such a cut is never inside a key, since that [relieves nothing](where-the-time-goes.md#cutting-beside-the-hot-account-which-was-kept) beside a running total. It must leave no piece with over 80%.

In one run the pieces cost 0.10 of a core each for a second of a backlog, and the other ranges 0.14. In another the piece with the key still cost 0.18.
In calm a cut beside the key was measured earlier, at 2.5% of the shards' CPU. Real runs vary by more than that. The cut itself came 20 to 30 s into the load, with 5M to 10M rows, and the worst p99 of 5 s around it was 1.2, 1.8 and 2.9 s in three runs.

It must also pay for its copying, and be well above the median range.

## Which twin leads

The twin that goes on was chosen greedily, which gave three nodes 2, 1 and 3 leaders where 2 each was possible. `FirstCopies` now passes choices along chains of twins until no node has two more than it must.

That choice was then undone by chance: whichever twin got a block first was over 0.7 s ahead, and the other paused. One run had 1, 3 and 2 that way. The chosen twin now keeps its place within 5 s, as long as it gets on.
Without that condition, a chosen twin that heard no lane stopped the whole cluster for 25 s in the simulator.

## Twins

| Change | Its own effect |
|---|---|
| A twin that will take its leader's state does so as it wakes | It had first read the log for up to 2 s, and the feeds went on for 4 s more: about 70 MB a lane, routed for nobody |
| One that trails by three minutes takes its leader's state though that is late, in pages of up to 8 MiB | With the limit cut to 21 s, six twins copied 500 MB each in 4 to 5 s. The leaders' pace fell from 5.5 to 3.5 meanwhile, which lost 2 s. Before, the twins ran beside them from then on |
| A pause is not a slow pace | Feeds had taken woken twins for slow, each in its own way, and read the log three times for them |
| A copy that subscribes again keeps its lead | Without it, the deeper reading took `BacklogTest` past two routings an entry |
| A feed waits a second, not four, for a twin that is 5 s behind | A resting twin had held all leaders for 1.5 s |

With 25 s to make up, twins replayed the log at 3 times the load, and were level 14 s after their leaders. With 55 s they copied 800 MB each in 7 to 11 s, and were level after 15 s. Alerts' p99 stayed within 1.25 s in both.
A state is copied at about 90 MB/s, and the twin then has that time to make up. So copying from a trail of less than 45 s would gain little, and that limit stays.

## Why no verdict can change

All of this decides only when a batch is sent, whether it waits in memory or on disk, and which copy works first. A twin that takes a late state does what a restarted one does, and refuses one that is older than its own checkpoint.
Of 78 seeds that strike their faults while shards are behind, 77 passed. The other is [N7952](bugs/N7952-a-withdrawal-without-evidence-for-a-newcomer.md), which is not traced.

## What failed

| Tried | Outcome |
|---|---|
| Letting a paused twin trail by three minutes more than its leader's first lag | A review by another model found that it broke the promise of three minutes, and could take a failover past the lanes' ten |
| Taking only from the very slowest lane while full | Three times the spills on the smallest nodes, in the table above |
| Taking nothing beyond 3 s of the cut while a spill is worked off | It changed no count, since a full copy with work already takes nothing |
| Wrong guess: that the feeds' queues made collections long | Pauses were 10 to 140 ms while a backlog was judged, in two runs. One of about 700 ms in a third was not traced |

## What stands in the way

- **Leaders are counted, not weighed.** Seven like ranges on four nodes leave three nodes with 2 and one with 1, so the busiest has 14% more than the mean. The map has no loads, and the controller would have to choose.
- **The promise of three minutes costs a long backlog 5% to 7% of its CPU,** by one profile at full size, and probably a dip from 2.0 times the load to 1.3 for 16 s. That is the twins' copying.
  [A patch](feeding-leaders/longer-trail.patch) lets them stay paused until they are eight minutes behind the clock. It weakens the promise, and was not timed. Storing the leader's state as a checkpoint, without loading it, would keep the promise and save three quarters of that cost.
- **One key.** The hot account alone takes about 0.14 of a core in a backlog at 2M events/s, by the difference between ranges. That allows 7 times the load.
- **A chosen twin that has fallen behind, as by scouting, does not lead.** The leaders can then all be on a few nodes.
- **While rules wait for a source, an inbox spills at a quarter of its part,** since the lanes are not late. Giving it all was not tried.
- **A chosen twin that hears no lane** holds up every range until its twin wakes, 8 to 10 s after the stall.
- **A kill in a catch-up** goes back to where the twin paused, by three minutes at most. Running twins meanwhile would cost about a third of the pace, by their share of the CPU.
- **A rule that works off a long spill holds up the copy's other rules,** once the inbox is full. In the simulator, with 60 s spilled on a disk that takes 25 ms a read, that lasted 5 s. It is the same whether or not a late copy may spill while it has work.
