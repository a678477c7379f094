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
- **A leader took a slow network for a disagreement.** After a power cut, votes that had been 26 ms on the way were 13 ms off, and the
  leader kept its own exact vote only within 10 ms of theirs. Time came back 12 ms ahead, and a timer that spanned the cut fell due before
  the event that stopped it (seed 9400567). We first blamed drift, and then a change to tags, because reverting that made the seed pass.
  Comparing stamps with true times showed a step at the cut. The margin now includes half the vote's trip. Any error that an election
  does leave is still forgotten by the timers that span it.

## Not fixed: the only running clock has stopped

Seeds 7472 and 7081 at `137abd7` give a false violation. A timer spans a node's suspension, of 5,371 and 867 ms, and is still running
when it should have ended. Cluster time has lost the suspension for good.

A stopped clock is put right only by the probes of nodes whose clocks ran on. In both seeds all the other nodes had restarted, and a node
that has no time yet claims nothing in its probes. Tracing the votes showed two ways to the same end:

| Seed | Who leads | What happens |
|---|---|---|
| 7472 | The restarted node | `ClockElection.result` takes any `RUNNING` vote first. It chose one with an error of 5,382 ms over a `CONFIRMED` one with 20 ms, which was right and lay inside that error |
| 7081 | The suspended node | Its clock is set, so `ClockKeeper.count` holds no election. A restarted node's `REMEMBERED` vote was right, and was ignored |

The stopped node did notice that its wall clock had gained, and its error covered the truth. But `ClockKeeper.keep` halves a leader's error
every second, on the ground that the others come over to its clock. They did, so all agreed on the wrong time.

It is not peculiar to two nodes. In a `ControlRig`, run 5 s, suspend one node, kill the others or cut their power, run 5 s, resume and boot
them, and run 30 s. With two nodes or three, time is then 4.997 s behind, with a stated error of 0.25 ms or less. If the others stay up, it is
within 8 ms.

None of these has been tried:

| Option | What it leaves open |
|---|---|
| Prefer a `CONFIRMED` vote that lies within a `RUNNING` vote's error | It does nothing for 7081, which has no election |
| Let restarted nodes' votes push a leader forward, as probes do | The leader must hear them before it hands out its time. A `REMEMBERED` vote is only a wall clock, so wall clocks that are all set ahead would pass for a suspension, and a step forward cannot be undone |
| Step a node's clock when its wall clock and its machine's uptime have both gained as much on it | It needs no other node and should cover both seeds, so try it first. It must not count a stop again that a reading has already made good, and it misses a paused virtual machine whose uptime stops too |
| Report a gap of all types when a leader gives up an error that no running clock has checked | It covers the rest, but needs a way for the controller to put a gap in the lanes |
