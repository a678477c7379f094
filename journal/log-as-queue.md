# The log is the only queue

## The problem

A lane took events only 2 to 5 s ahead of its slowest shard. So a backlog waited in emitters' buffers until they overflowed, while the disks had room.
An event that is judged under a mass loss costs about five times as much, so the cluster then stayed behind ([H10](bugs/H10-three-times-capacity.md)).
Each copy also had a cursor of its own in the log, and a backlog was routed up to eight times.

## What a lane accepts

| Option | Outcome |
|---|---|
| Only the disk's last 256 MiB push back, and the lane hears nothing of its shards | Not built. A dismissal or a rule's removal, which frees a shard's memory, is placed at the end of the log. A shard that is out of memory could never get there. The backlog would also take the room of checkpoints, spills and verdicts |
| A bound in bytes | Not built. It needs the marks from offsets to bytes that `BacklogLimit` kept, and the disk is such a bound already |
| **Ten minutes beyond the shards, and none if the disks are low or both twins are out of memory** | Chosen. With no allowance it is the old window of 5 s, so there is one formula |

An event may also be at most 5 s ahead of the lane's own frontier, which keeps the log nearly in order of time.

A copy says that it is out of memory with a window of 0 bytes. So no message changed, and nothing waits for a level. A lane of 0.3.0 still pushes back at 5 s.

Deleted: `BacklogLimit`, the rationed rises of credit, the latch in `Feed.takenFrontierNs`, and a copy's `blocked` report. The sweep for the best copy of the worst position stays, as `Feed.intakeLimitNs`.
Without `blocked`, a lane that stands still makes the others refuse events once the allowance is used up. On low disks that is after 5 s.

## Who reads the log together

`feed.Cursors` has the rules. It replaces `mostUrgent`, `ofSlowestRange` and the side passes.

| Choice | Why |
|---|---|
| A copy leads by how far it has *judged*, and not by its offset | By offsets, one lane could leave one twin behind and another lane the other. Reasoned, not seen |
| It leads for a second after it was last level | Twins overtake each other, and the one that was left behind then pulled the cursor back. In the surge below: 2.23 routings an entry without this, and 1.82 with it |
| Trailing copies that gain have a cursor apart from those that lose ground | With one cursor for all, one slow node would keep every other twin behind for ever |
| While alerts are late, only new copies count as gaining | The pieces of a hot range must overtake it, and cannot at the pace of its trailing twin |
| Groups near the end of the log do not wait for those far from it | Two restarted twins would otherwise stop every other range's alerts |

**So "at most twice" holds on average, and not for every entry.** Up to a seventh of the entries were routed three to six times: where nodes subscribe again one by one after lost deliveries, and where a twin overtakes after more than a second.
A move or a slow node adds a third cursor by design.

A copy also stops acknowledging while its inbox is over its share and it has work, so such input stays in the log and is not sorted to disk. No buffer was made larger.

## Counts

`BacklogTest`, in the simulator: seven nodes of 16 MiB, two lanes, four pairs of twins, and emitters that hold about 8 s. Runs are deterministic. Before is 08a4d243.

| | Events dropped, before | After | Routings an entry, mean and most, before | After |
|---|---|---|---|---|
| Live | 0 | 0 | 1.00, 1 | 1.00, 1 |
| Shards get nothing for 60 s | 49,766 of 73,000 | 0 | 3.88, 6 | 1.53, 6 |
| Three times capacity for 15 s | 53,219 of 177,000 | 0 | 1.98, 8 | 1.82, 3 |
| A node is paused for 8 s | 0 | 0 | 1.44, 3 | 1.44, 3 |
| A node acknowledges once a second | 0 | 0 | 1.59, 2 | 1.59, 2 |

The stall's first figure includes the deliveries that were lost in it, and the second does not. In the last two rows the worst alert took 0.55 and 0.73 s, against 0.55 and 0.58 s: they guard against a cost of the cursor, and show no gain.

Three real nodes of one core and 4 GiB, with `bench --rate 50000 --profile overload --overload-factor 14`, and counters patched into the feed and the spill.
**Each row is one run on a machine with three times more load than cores, so rates are only indicative.** No run had a false or missing alert.

| Surge | Build | Routed bytes for each logged | Spilled | Dropped | Checked/s in the surge | Recovered |
|---|---|---|---|---|---|---|
| 30 s, 12 sources | Before | 5.52 | 814 MB | 0 | 204,000 | Not in the 15 s that were left |
| | After | 1.03 | 0 | 0 | 685,000 | Nor that |
| 15 s, 4 sources | Before | 3.34 | 148 MB | 257,666 | 431,000 | Not in the 11 s that were left |
| | After | 1.50 | 0 | 114,908 | 240,000 | After 8 s |

The last run is worse in its rate, and still dropped events. A source overflowed in the surge's first seconds, with shards 3 s behind, so they were not what held it back. Its sender or its lane may have been short of CPU, which was not proved.
The three changes were not measured apart on real nodes.

On nodes of 1 GiB, a surge to 900,000 events/s made 12 million instances. No node stopped, and nothing was reported dropped, but 575 MB were spilled and the run was cut off unchecked at 170 s. It has no run of the old build beside it.

Beside one and two nodes of 0.3.0, at level 2, a surge from 8,000 to 32,000 events/s with one node paused for 8 s had every verdict right.

## What failed

- **Waiting 20 ms for other nodes to subscribe,** before reading the log. The worst entries went from six routings to four, since nodes learn of lost deliveries up to 400 ms apart. It was taken out.
- **Wrong guess:** that the surge's third routing came from copies that changed between the two trailing cursors. Joining those changed no count. A trace of every delivery showed the twins overtaking each other.

## What held it back

With it, seeds 877 and 62000310 "had to guess the time". That was [N1323](bugs/N1323-guess-without-a-loss-of-power.md), which any change of a seed's history could bring out, and is fixed.

## A twin that trails

A twin that is over 45 s behind a leader whose alerts are prompt takes that one's state, as a restarted twin does. It does so only if the events that it would replay cost more than the state, at 128 bytes of state for an event, and at most once a minute.
The 128 bytes are reasoned from the costs of a replay and a move, and not measured. While it fetches, the range has one running copy. If the leader dies then, the twin goes back to its own checkpoint.

## Left

- A dismissal comes after the backlog, so a shard that runs out of memory with minutes of it ahead may not get there. Suspending the rule does free the memory.
- A backlog took room from the verdict log. That was left at first, since the other choice seemed to be to drop new events for the sake of old verdicts. [N7301](bugs/N7301-a-backlog-deletes-verdicts.md) found a third.
- One range that is slow on both twins sets the pace for all, once its queues are full.
- A backup that feeds its own zone does not hear of the twins elsewhere, so there a slow node holds up its zone. Their twins raise the alerts. This was reasoned, and not tested.
- Once a disk is full, lanes wait for checkpoints that come every 15 s, and the cores may idle meanwhile.

## At full load, it does not shorten a stall

`CORES=3 bench/stall --pause 10` on an idle machine of 32 cores, at 2M events/s, alternately. Every verdict was right in all six runs, and nothing was refused.

| | Latest alert, s | p99 in the last period, 50 s after the pause, s |
|---|---|---|
| a6363de1 | 49, 24, 19 | 40, 19, 0.96 |
| With the patch | 31, 21, 29 | 29, 0.91, 24 |

None recovered within 45 s. In each, lag went on growing after the pause, so a backlog still costs more than the nodes have. Profile that catch-up before building on the patch.

## Overload and stragglers on 12 cores

Four nodes of three cores, on an idle machine of 32, at 053825dd. **Each row is one run, and every target is missed.** Checked rates are worked out from the slowest range's lag, so they are rough. Capacity is taken as 3 million events a second, and was not measured.

| Load | Outcome | Verdicts |
|---|---|---|
| 1.5M events/s, and 6M for 60 s, from 10,000 sources | About 2.1M/s were checked in the surge, where 2.7M is the aim. It was 59 s behind 20 s after the surge, and not gaining. Lanes pushed back at times for slow logs, and an emitter logged a warning, so events may have been dropped | Cut off unchecked |
| The same with disks of 9 GB, buffers of 4 MiB, and a node killed | About 1.2M/s before the kill. Soon after it the disks were full, and nothing was accepted for the last 30 s. Checking barely reached the loss, so this does not measure its cost | Cut off unchecked |
| `stragglers` at 1M/s, from 20,000 sources | Unaffected alerts had a p99 of 4.5 s, and the others 10.9 s from the source's return | All right |
| `stragglers` at 2M/s, from 40,000 sources | The p99 of all alerts was 12 to 25 s for up to 30 s after each cut-off, and 1.4 to 2 s otherwise | Cut off unchecked |

### What gives way

Twins first, then checkpoints, then the leading copies. Intake never gives way for CPU, since a late event costs what any does, and a lost one several times that. It gives way only for room: ten minutes, or the disks.

### A second look

The same machine and nodes. Capacity with 10,000 sources is over 3.6M events/s, which held a p99 of 1.5 s on 9.3 cores. **The 20 cores that are left cannot offer twice that.** They are full at 5.4M/s from 40,000 sources, and nearly so at 6M/s from 10,000.
One run each, and **neither target is shown to be met.**

| Load | Outcome | Verdicts |
|---|---|---|
| 1.35M/s, and 5.4M for 60 s, from 40,000 sources | The load's cores were full, 4.5M events were dropped, and checking stopped for good: [N6250](bugs/N6250-a-wait-for-room-repeats-a-failed-pass.md) | None false, and 7,751 never judged |
| The same with disks of 11 GB, buffers of 1 MiB, and a kill | Events were dropped from the cold start on. With 6% to 17% of matches outside the sieve, even 1.35M/s was too much. The disks then filled: [N6251](bugs/N6251-copying-a-backlog-fills-the-disks.md) | Cut off unchecked |
| After those fixes: 1.5M/s, and 6M for 60 s, from 10,000 sources | The host withheld 750 CPU-s, and almost nothing was checked, also after the load had ended. That was not traced | Cut off unchecked |
| The same on a quiet host, with disks of 14 GB, buffers of 8 MiB, and a kill 30 s into the surge | **Until the kill about 5.6M/s were checked,** 3.7 s behind, while the twins fell 26 s behind. Checking then went on from where the twins were. In the next 65 s three nodes judged about 4.6M/s, of which 2.4M/s were new. But the disks were low 25 s after the kill, and nothing was accepted in the last 40 s | Cut off unchecked |

- **Where emitters and nodes get their CPU, a surge is cheaper than capacity,** since only one twin works. Where either is starved, bounds grow wide, and a pass pays for its widest. One engine of 2 GiB at 100,000 events/s took 1.3 µs an event with a bound of 400 ms on one source in 50. At 900 ms it was a crowd: 8 µs, and every failure a suspect.
- **The disks are held by the copies that rest.** The log can be trimmed only once the trailing twins and the rebuilt ones have checkpoints, and a twin takes its leader's state only while that is prompt. The leaders had judged the whole log 40 s after the disks were low, and then waited too.
- **Nodes of 1 GiB stay within it.** Two, of one core each, took 600,000 events/s for 20 s with no drop and every verdict right, and had at most 0.8 GB resident. They checked only 128,000 a second, with their instances on disk. Before tiles, a larger surge ran them out of room for instances at 1.0 GB, and that run was cut off. One run each, on a crowded machine.
- **Taking events at half of the shards' pace on low disks** was weighed, in place of stopping until they are within 5 s. It ends the same amount of backlog later, so emitters' buffers must hold as much, and it spends the last 2 GiB sooner.
