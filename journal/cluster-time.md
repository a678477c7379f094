# Cluster time and its error

## The problem

Emitters stamp events with the cluster's time, and the engine orders them by it. The first release took those stamps for exact.
Checks from outside showed what that cost. Two processes on one host that handed keys to each other got up to 49% false violations.
A host that was suspended for 20 s gave 15 false timeouts. A restart with wall clocks 60 s ahead, 60 s back or 5 s back gave false
violations each time. The emitter did compute an error, 7 ms on loopback and 153 ms on loaded machines, but no frame carried it.

So every stamp now comes with an interval that holds the true moment. The engine treats overlapping intervals as a race, and a lane
treats one of over 1 s as a gap. This file is about making the intervals true and narrow.

## The time scale

| Option | Why not, or why |
|---|---|
| The leader's wall clock | One wrong clock moves the cluster, and every election steps it |
| Time in the Raft log | A commit for every tick, and still no idea of how long an outage lasted |
| Stop time during an outage | Emitters run on, so afterwards all that they had buffered is in the future |
| **The leader's monotonic clock, which the other nodes can push forward** | Chosen |

One observation does most of the work: a monotonic clock drifts or stops, and a clock that stops is only ever *behind*. So whoever
hears a later time believes it, and whoever hears an earlier one waits for the other side to catch up. A leader catches up when most
of the nodes' probes prove it behind.

## An event's interval

| Option | Why not, or why |
|---|---|
| The last reading, plus drift | Blind to a suspension until the next reading, by when the wrong stamps have been sent |
| The same, with the wall clock to reveal suspensions | A paused virtual machine may stop both clocks, and a wall clock that is set looks the same |
| Send at once, and report a gap afterwards | The false violation may be out before the gap is |
| **The reading before the event for its early end, and one asked for after it for its late end** | Chosen |

Both ends then hold whether or not the clock stopped, and cuts, outages and suspensions need no code of their own. The price is one
more round trip before a frame with events. All of a process's sources share it, so its ticks ask some 40 times a second at most.
Where the two readings leave under 20 ms for a stop, we assume none and intersect them.

Drift is allowed 1,250 parts in a million: 500 for each of two clocks, and the rest for leaning towards the wall clocks. It is far
more than real clocks drift, and it is why an outage of over 13 minutes makes gaps of the events emitted during it.

We did not share one offset between the processes of a host. Their intervals would still overlap, so it would save no race from being
one, and a shared file is one more thing that a dying process can leave wrong.

## Tags

A tag is a time, and a time says nothing about whose events it follows. An emitter therefore rounds its tags up until the low 16 bits
are a hash of its incarnation. For that to prove anything, its later events must come after the tag. But a source has only one signed
value in each 65 µs, so one that tags faster would run ahead of the clock without end. It signs while it is less than about a
millisecond ahead, and otherwise gives its last event's exact time, which proves less.

Before the first contact there is no cluster time to put in a tag. The first release sent "2 ms after your now", which failed when
one process was 5 ms further from the cluster. Now such a process stamps and tags by its wall clock. If that turns out to be within
250 ms, the stamps are kept and the bounds widen by the difference, so the tags stay exact.

## After an outage of every node

Wall clocks alone cannot tell a jump from a longer outage. Two other clocks can: the machine's uptime, if it did not restart, and any
emitter that ran on. A witness that agrees with the wall clock settles it, since a wrong witness is nearly always one that was
suspended. Otherwise the witnesses win. If every clock is behind the last saved time, the nodes wait 2.5 s and go on from there, which
is past every time that was used and not ahead of the truth.

## A cluster whose date is wrong

| Option | Why not, or why |
|---|---|
| Step to the wall clocks | Every open deadline is then wrong by the step, and the wall clocks may be the wrong ones |
| Slew quickly | Any rate within the drift allowance takes weeks for ten minutes |
| Shift `at` deadlines by the difference | Right only if the wall clocks are |
| **Report suspects for rules that read dates** | Chosen. Rules that measure durations are right either way |

## Measured

Three nodes and an emitter over loopback, on three cores of a busy shared machine. The figure is the
greater of an event's two bounds, as sent.

| | Median | Greatest | Median round trip | Median error of the node |
|---|---|---|---|---|
| An idle cluster | 0.92 ms | 1.18 ms | 0.85 ms | 0.07 ms |
| Beside `bench` at 100,000 events/s | 1.18 ms | 1.31 ms | 0.42 ms | 0.38 ms |

With the cores overloaded and alerts 28 s late, an earlier build that rounded more coarsely had a median of 3.9 ms and at most 5.8 ms.
In `ErrorBoundTest`, with a round trip of 0.1 ms, the two bounds add up to under 0.8 ms on average.

## What went wrong

- **A vote is only as good as its age.** One that had waited out a pause set the clock 1.5 to 4 s behind, in 5 of 600 seeds.
  Heartbeats now echo the leader's clock, which bounds their time on the way.
- **We ranked a remembered vote above a bare wall clock.** With two nodes, one wiped and the other a day ahead, the cluster jumped a day.
- **A node used the time before it had saved it.** A second outage just after a first could then take the time back.
- **We intersected readings across a stop that none of them had shown.** A slow reading hid a short suspension, and an older, tighter one
  then narrowed later events to the wrong place. Random faults found it. Readings are now intersected only where they rule out a stop.
- **An adopter trusted its own readings for a dead process's events**, though the host might have been suspended in between. The
  spool now keeps the dead process's last lower bound.
- **A leader that was cut off went on claiming no error** until it resigned, while its successor drifted away from it.
