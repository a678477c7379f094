# The redundant twin gives way

## The problem

[Twins](twins.md) do the same work, and alerts need only the one that is ahead. When CPU ran short, both starved equally. In a
prototype with CPU cut to 70% of demand, the median alert was 25 s late and rising. With the redundant twin paused it was 0.8 s.

## Options

| Option | |
|---|---|
| A lower thread priority | Not built. Without privileges it cannot be raised again when the copy takes the lead |
| The map says which twin leads | Prototyped. The map calls a dead node up for 15 s, and alerts were 21 s late after a kill |
| The twins' own progress says so | Built. A twin that is silent or stands still for 0.9 s no longer leads. It also needs no balancing of leaders: a trailing copy on a node with CPU to spare overtakes |
| Give way for as long as the pressure lasts | Not built. The lag is failover time and pins the log, so memory and disk would not be flat, and a node lost in a long overload would stop checking for minutes |
| Drop the trailing copy's backlog, and copy the leader's state | Not built. At about 100 rows for each event a second and 433 ns a row, that costs as much as replaying three quarters of a minute |

So a copy gives way only while that does some good: while the leading copy is within 5 s of the clock, and for at most 60 s of lag. That
absorbs a burst. It adds nothing to the rate that the cluster sustains.

A new copy is just another trailing copy, so rebuilding, moving and splitting take only the CPU that leading copies leave, within the same bounds.

## Results

Four one-core nodes on a machine whose other cores were busy. They sustain about 450,000 events/s. At 690,000 for 50 s, from 200
sources, nothing was dropped, alerts had a p99 of 6.2 s, and lag was back to 1.3 s before the burst ended. One run.

## What we got wrong

- **"Caught up" meant the end of the log.** Under overload no copy is there, not even the leading one, so no rebuild or split ever
  finished. It now also means level with a live copy. Level with *any* copy would not do: two new twins are level with each other.
- **Equal shares under a long overload.** A donor served one page of its state between two long turns, so a rebuild took about a minute
  to load and another to catch up. A copy that is late anyway now rests a third of the time while it is being copied.
- **A split waited for all four new copies.** One piece on a full node gave way to its parent, and both old copies ran on, one of them
  34 s behind. An old copy now goes as soon as its positions are on two others.
- **Moving every twin that stays behind.** It was the first cure, for one slow node, and it is right only if another node has CPU to
  spare. A slow node now [counts as smaller](balancing.md), and the ordinary cost decides.
- **Giving work back.** A starved node looked idle once relieved, and was given shards back four times in 70 s. What it was seen to lack
  is now remembered for twenty minutes.

## Who gives way to whom

Alerts wait only for the *leading* copy of each range: the one that is furthest on. Copies that are short of CPU tell each other how
far they are, five times a second. A copy leads as soon as the other has said nothing, or stood still, for 0.9 s, whatever the map says.

| A copy that | While a leading copy on its node is short of CPU |
|---|---|
| Leads | Runs |
| Trails, or is new, and the leading copy is within 5 s of the clock | Works an eighth of the time, also while it fetches its twin's state |
| Is 60 s behind, or trails a copy that is itself over 5 s behind | Runs. Its lag is the time that a failover would take, and holds log on disk. But for 30 s it gives way to a copy that has no running twin |
| Is over 5 s behind while a new copy of its range is being made | Rests a third of the time, whatever its node's load, so that the new copy catches up. A copy without a twin first has 30 s to catch up itself |
| Is over 5 s behind while a piece of its range fetches its state from it | Rests eight times as long as it works, since only the cut can relieve it |

Checkpoints are put off too, for up to two minutes. So a burst of a minute or two can be well above what the cluster sustains. Afterwards the trailing copies catch up first: their nodes are
given no other work until they have. `status` gives the lag of the leading copies, and each copy's own in its table of shards.
