# Cluster time

## The problem

Emitters stamp events with the cluster's time. If it steps back, their events are refused as coming from
the future; if it steps ahead, deadlines fall due early. It has to survive a change of leader, an outage of
every node, and a wall clock that is a day wrong.

## Options

| | Why not, or why |
|---|---|
| The leader's wall clock | One wrong clock moves the cluster, and every election steps it |
| Time in the Raft log | A commit for every tick, and still no idea of how long an outage lasted |
| Stop time during an outage | Emitters run on, so afterwards all that they had buffered is in the future |
| **The leader's monotonic clock, with wall clocks only voting on the length of an outage** | Chosen |

Each node is its monotonic clock plus an offset, slewed at 5%. Heartbeats measure the offset, and of the
last eight only the tightest round trip counts. A loose reading moves the clock only as far as it proves
it wrong. A new leader was a follower, so it just runs on.

Each node also saves how far cluster time is from its wall clock. A jump while it runs changes that figure
and nothing else. After an outage the nodes vote with wall clock plus that figure. Votes below a time that
anyone has saved are dropped, and the lower median wins.

## Error

| | |
|---|---|
| Simulator, 0.1 to 0.5 ms each way, through six changes of leader and a 2-minute outage | Under 2 ms from the true time |
| An emitter against the machine's own clock, as `bench` reports it: 100,000 events/s through seven node faults | At most 0.11 ms |
| The same at 1M events/s on an oversubscribed machine | At most 1.9 ms |

All real figures are over loopback. On a network, add half of the asymmetry of two round trips.

## What went wrong

Random faults found all three.

- **A vote is only as good as its age.** One that had waited out a pause set the clock 1.5 to 4 s behind, in 5
  of 600 seeds. Heartbeats now echo the leader's clock, which bounds their time on the way.
- **We ranked a remembered vote above a bare wall clock.** With two nodes, one wiped and the other a day ahead,
  the cluster jumped a day. All votes now count alike, and a remembered one only refines the result.
- **A node used the time before it had saved it.** A second outage just after a first could then take the time
  back. A node now starts no actor until its clock is on disk.

Still open: if most wall clocks jump ahead while every node is down, nothing can tell that from a long outage.
Emitters that ran on know better, but are not asked.
