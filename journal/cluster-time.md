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

## When the only running clock has stopped

Seeds 7472 and 7081 at `137abd7` gave false violations: a timer spanned a node's suspension while all other nodes restarted. The node
noticed that its wall clock had gained, but nobody contradicted it, so all came to agree on the wrong time. In a `ControlRig`, a
suspension of 5 s left time 4.997 s behind, with a stated error of 0.25 ms.

| Option | Why not, or why |
|---|---|
| Let restarted nodes' votes push a leader forward, as probes do | Wall clocks that are all set ahead would pass for a suspension, and a step forward cannot be undone |
| **Step when the wall clock and the machine's uptime have both gained as much** | Chosen. It needs no other node. It misses a paused virtual machine whose uptime stops too |
| **Prefer a witnessed vote that lies within a running clock's error** | Chosen too, for that machine. It helps only if a restarted node leads |

## What an election leaves wrong

A timer that spans an outage is wrong by the election's true error, which no event's bound covers.

| Option | Why not, or why |
|---|---|
| Widen all later bounds for as long as the longest timer | Rules wait for days, and bounds of 20 ms would make suspects of much untagged traffic |
| Log the error, and add it to the timers that span it | Right, but not built: the finding of races would need a second kind of input |
| **Make the true error small** | Chosen. A machine that stayed up now uses its monotonic clock, where its uptime had steps of 10 ms. A wall clock counts as borne out only within 1 ms of a witness's interval, where it was 20 ms |
| **State the error until a prompt vote has checked it** | Chosen too. With 26 ms of delay one way, and a leader that had no time of its own, time came back 13 ms ahead. Nodes now keep their own estimate for a minute, and the leader moves to the first that reaches it promptly |
| **Give a wall clock no allowance for drift** | Chosen later. The allowance had let a wall clock that was set by 20 ms pass after an outage of 20 s, and a capture with 8 ms to spare was then late. Running nodes follow monotonic clocks with all their drift, so following one through an outage adds no error |
| **Log a gap if the wall clocks are wrong and every witness is rough** | Chosen too. It takes a restart of every machine, wrong wall clocks and a slow network at once, which is too rare to earn the finding of races a second input. Rough first meant 2 ms, and one simulator seed in 50 then had that gap. In 14 of 16 that we looked at, the witness was good to between 2 and 15 ms, as loaded real machines are. So it meant 20 ms, and an error below that was not carried. Since [N490](bugs/N490-time-comes-back-10-ms-behind.md), any error over 2 ms was that gap |
| **Widen all bounds, but for a limited time** | Chosen last, for errors of 2 to 100 ms: see [N1323](bugs/N1323-guess-without-a-loss-of-power.md) |

Two more seeds showed elections that were wrong by seconds. In one, an emitter that had been suspended for 5 s bore out a wall clock that
had been set back by 5 s, and outvoted four right nodes. A later witness now wins over that. In the other, every clock had gone back and
every emitter had restarted, so 15 s vanished. Such an outage is now a gap of every type.

Later, two nodes that had each heard mostly suspended emitters outvoted a third by 1.1 s. Medians count heads, but suspensions do not agree with
each other. A node now takes the largest group of witnesses that agree, and the leader the latest of the nodes' votes.

A third had one suspended emitter outvote all the others, because it looked for the cluster more eagerly and each answer was a witness.
In a fourth, a wall clock that was put right by 60 s looked like a suspension, and a new leader inherited that as its error.

## Each fault of a clock

Every node follows the leader's monotonic clock, steered to the median of the nodes' rates, and measures itself against it five times a second. Cluster time never goes back.
`/metrics` gives each node's bound on its error, which is part of every event's [error bound](../docs/reference/exact/feeds.md#java-time).

| When | The time comes from |
|---|---|
| At the founding | The median of three wall clocks or more, or two that agree ([N4184](bugs/N4184-one-wrong-clock-founds-the-time.md)) |
| The leader changes | The new leader's clock, which was following already |
| Every node was down | The wall clocks, and how far each was from cluster time. They are overruled by the machines' uptime if those did not restart, and by emitters that ran on, which get 1.5 s to be heard. A time that may be 2 to 100 ms off widens every bound, and beyond that it is a [gap](../docs/reference/faults.md). The leader logs each node's vote |

If the median wall clock stays from 100 ms to a minute away, cluster time leans towards it. Every bound is 6 ms wider meanwhile, and the lean moves by no more than that
in the longest duration that any rule measures, counting timers that follow each other as one:

| Fault | What happens |
|---|---|
| Wall clocks jump while every node is down | The machines' uptime, or emitters that ran on, give the time back. If the leader cannot read them to 100 ms, counting the network's delay, or nothing ran on, the outage is a `clock` gap of the event types of rules with timers or `time`. A container with an uptime of its own counts as a machine that has restarted. A source whose first contact brings events from before the nodes were back is then such a gap too, for all its types, and those events may be late. Dismiss these gaps if the wall clocks were right |
| A node is elected leader as it restarts, and no running node answers it within 4 ms | Bounds are wider by half the round trip until one does. If that takes a minute, or another node restarts first, they stay wider until the timers that span it have ended |
| A node's monotonic clock stops | Nothing, if its machine was suspended: the uptime shows by how much. Otherwise it catches up with the others within about 0.4 s, even if it leads, and emitters do not believe it meanwhile |
| One machine runs on while all others restart with wall clocks over 2 s ahead of it | It may have been paused, so they wait 2 s for an emitter to tell them the time. Without one, it is such a gap |
| A node's monotonic clock jumps ahead | Nothing, if its wall clock and uptime do not. If they do, the others outvote it and no lane follows it. Its clock then runs at half speed until it is right, or the node is restarted, and what it stamps from the jump on has that error. A leader's jump of 2 to 250 ms is such a gap, and so is any jump while only two nodes run |
