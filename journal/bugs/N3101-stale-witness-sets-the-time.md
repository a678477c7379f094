# N3101: a node that had been down for long set the time after an outage

State: fixed

**Found by** a tester, which is a model, with `finds/core/long_absent_node_sets_the_time.py`. One node was down while
the cluster's time drifted by 120 ms. The other two machines rebooted. 15 deadlines that had been met were violations,
with no gap.

**Cause.** A clock that ran on counts as an exact witness of an outage, since cluster time drifts as much while it runs.
That holds only if the clock was set just before the outage. This one measured its own absence too.

**Fix.** A heartbeat says when its vote's witness was last set. If that is over 10 s before what any voter remembers, the vote is
rough, so that without a better one the time is a guess and a `clock` gap. Emitters that were cut off are treated alike.

**Test.** `ClockElectionTest.aWitnessThatMissedTheLastMinutesMakesOnlyAGuess`.

**Cost.** If the last nodes to stop also reboot, and every other clock was last set over 10 s earlier, timers that span
the outage are suspects. A heartbeat has one more member, which 0.2.0 ignores. It was first in the vote, which caused N3961.
