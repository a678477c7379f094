# N1: a jump of the leader's monotonic clock became cluster time

State: fixed

**Found by** a model that tested real processes, with a preloaded library that moved one node's monotonic clock. The simulator had only stopped such clocks, or made them drift.

**How it showed.** After a jump of 0.8 s, captures that came 9.6 s into a limit of 10 s were violations, with no gap. With one node of three down, a follower's jump did the same.

**Cause.** Whoever was ahead was believed at once, since "a clock that stops only falls behind".

| What jumps | Fix |
|---|---|
| The monotonic clock alone | `JumpWatch` sees the wall clock and the uptime lose the same on it. `SlewedClock` takes the jump out inside the very reading that meets it, so nobody sees it |
| Every clock of the machine, as when their one counter does | The node cannot tell that from a pause. Any 250 ms between two readings is a *leap*. A leader answers no probe until one other clock bears its leap out. Two that are provably behind outvote it (`LeapTrial`), and it hands out their time while its own clock slows down |
| The same, with two nodes running | One jumped or the other stopped, and nothing can say which. The later time wins, and the first lane logs a `clock` gap |
| Every clock of the leader's machine, by too little for a leap | The others believe it, and say in their probes that they were pushed by over 2 ms, unless their own wall clocks show a stop. If most were, and at least two, or the only other node was by under 250 ms, the first lane logs a `clock` gap (`Objections`) |
| The same, by 2 to 5 ms | That was the threshold for a push. It is now 2 ms, the least error that any deadline is allowed. `andSoIsOneOfUnder5Ms` tries sizes on both sides |
| Every clock of a node that stamps a post, or tells an emitter the time, before anybody has disputed it | Until another clock bears a leap out, a post's early bound reaches back over it, and so does the early end of a reading. So no gap need be logged afterwards |
| The monotonic clock both stops and jumps | One watch makes up for both, in the reading that meets them, from 22 ms on. See [N157](N157-clock-gaps-that-no-fault-explains.md) |

A guess of the time was logged only if word of it reached the first lane before its frontier had passed it, which takes 300 ms. Otherwise there was no gap, and the violation was false. I found that by reading. The lane's state now has the last guess that it dealt with,
and a late one reaches back (`aGapIsLoggedThoughWordOfItIsSlow`).

The first fix alone would have passed the tester's script. But on Linux all three clocks come from one counter, so the second kind is the likelier.

**Tests.** `ClockJumpsTest`, whose 15 cases all failed before, and the simulator's new fault `MONOTONIC_JUMP`. The tester's script passes in all three forms.

My first fix missed a jump that comes while a restarted node has no time yet, which spoiled its witnesses and votes. The check of true time found that in 3 of 400 seeds. Both are now dropped at a jump, or at a suspension.
Later seeds showed that a second leap used up the time of an open trial, and that a jump just after a suspension, or with a step of the wall clock, was measured wrongly. The wall clock is now read with every reading, and the uptime decides where they differ.

**Cost.** After a leader's pause, probes that waited go unanswered, and its lanes' frontiers wait for a fresh one: up to 0.2 s, or 3 s if no other node has the time. A probe has two more fields. Two virtual machines of three that are paused together with their wall clocks make a gap, and so does a short pause or a fast slew of one of two.
A post that comes just after a node's pause, before its next probe is answered, has a bound like one that came during it. The lane's log has a new note, and its head a new member.

**Ideas that were dropped.** Holding the clock back over every leap, or counting every leap in its error, would close the holes below. Both turn each long collection of garbage into wide bounds and gaps.
I tried the second again, for emitters' readings only, and 2 of 300 seeds had a needless gap after a lone node's pause. A leap can only put a clock ahead. Widening just the early end costs a running emitter nothing, since it has that end from its earlier readings. A new one has not, which was [N292](N292-pause-gives-new-emitters-a-clock-gap.md).

**Left.** No wrong verdict. A clock never goes back, so a node whose every clock jumped takes twice the jump to come right. Its bounds are honest meanwhile, and so make gaps. A restart ends that.
A jump that is shorter than the round trips between the nodes cannot be told from a change in the network's delay one way.

## Why no design can know

Take two histories. In the first, every clock of the leader jumps ahead by 90 ms. In the second, every other machine is paused for 90 ms with all its clocks. Each node reads the same clocks and gets the same messages in both,
since only the clocks' differences can be seen. But 90 ms more have truly passed in the second. So no design can keep the right time in both, and a timer that spans the moment is wrong in one of them.

The test of the short jump used to demand the right time and no gap. By this argument that would break the second history, which is as likely where nodes share a host. It now demands a gap, and no violation.

This covers only keeping the right time. A gap is safe in both histories, so it excuses no false violation. I first used it to believe the later of two nodes, and a model that reviewed it refuted that.
