# V12: cluster time lost a suspension

State: fixed

**Found by** models that ran 10,000 new simulator seeds, and checked the promises on real processes. Time ended over 90 ms behind in about 2% of seeds.

**How it showed.** Timers that spanned the suspension gave false violations, or hid true ones with no verdict.

| Cause | Fix | Test |
|---|---|---|
| Only other nodes' running clocks put a stopped one right, and they had restarted | A node steps its clock when its wall clock and its machine's uptime have both gained as much on it (`JumpWatch`). A post that waited through the step is dated from before it | `LostSuspensionTest`, `TimersOverFaultsTest`, `ClusterTimeTest` |
| A running vote won whatever its error | It yields to a witnessed one inside that error | `ClockElectionTest` |
| A suspended emitter outvoted right wall clocks | An emitter whose uptime shows a suspension does not testify. Each process counts once, and of witnesses that disagree the later wins | `SuspendedWitnessTest`, `WrongClocksTest` |
| A node that had stepped over its suspension kept the low end of its bound, so a new leader that was behind pulled it back | The low end steps too | `SlewedClockTest`, seed 62000310 |
| A wall clock that was set during a suspension no longer agreed with the uptime, which hid it. Three of 1,000 seeds lost 0.2 to 4 s so | The uptime then decides alone, by the least that it allows | `ClockHolesTest.itsUptimeShowsThatThoughItsWallClockWasSet` |
| A virtual machine was paused with its uptime, and perhaps its wall clock, while every other node restarted | A restarted node says for a minute whether the time that it was given is over 100 ms behind its own witnesses. If half the nodes do, that is a `clock` gap. If most do, and at least two, time also steps to theirs (`Objections`) | `ClockHolesTest.aVirtualMachineIsPausedWhileEveryOtherNodeRestarts` |
| The same, while every other *machine* restarted and no emitter ran on | A node whose machine has restarted, and whose wall clock has gained over 2 s on the running time, is not given that time until a second machine proves to have it or an emitter has told the node. After 2 s it gets it, with a `clock` gap (`LoneClock`) | `ClockHolesTest.aVirtualMachineIsPausedWhileEveryOtherMachineRestarts`, `thatIsAGap`, `otherRestartsOfMachinesAreNone` |
| Emitters of earlier releases testify after a suspension too | They count only where there is no other witness. If they then contradict the wall clock, the time is a guess | `SuspendedWitnessTest.norMustOneOfAnEarlierRelease` |
| Voters that were paused with every clock saw no lapse, so the side that had overridden them stood down, as in [N42](N42-suspended-voters.md) | A leader's call has its wall clock. Nobody stands down for one that is over 2 s behind. Once that clock is set, `Lapses` sees it | `PartedHistoriesTest.votersThatWereSuspended…` |
| Witnesses and votes went stale if their node was suspended before it had the time | They are dropped, and the election starts again | The simulator's `KEEPS_TRUE_TIME` |

Silencing every emitter whose wall clock had gained was the first idea. It loses the witnesses just when all wall clocks were set, which is what they are for.
[Cluster time](../cluster-time.md) has the other options.

**Cost.** An emitter's `Time` has two more fields, which makes its protocol version 4. Nodes take 2 and 3 too, and older nodes refuse 4, so upgrade nodes first. The file `clock` gains two members, which read as 0.

Votes and the leader's calls each have one more field. A wrong override does not stand down by itself while the other leader's wall clock is over 2 s behind.
A node that boots with a wall clock over 2 s ahead gets the time up to 2 s later, and its probes carry its vote.

At first that made a needless gap where the running nodes were on the restarted node's own machine (seed 92002535). They now bear the time out.

Letting such a node object after it had the time, as a witnessed one does, was the first idea. But a node gets the time within milliseconds, before any emitter has found it, so running emitters could never have prevented the gap.

**Left.** Such a pause of under 2 s, which no design can know. It can give a false violation. A model that had not written the argument below checked it.

## Why no design can know

Take two histories of nodes A, B and C. In the first, A is paused for 5 s with all its clocks, and the machines of B and C are down for 8 s. In the second, A runs on, B and C are down for 3 s, and they
boot with wall clocks that are 5 s ahead. A's clocks count 3 s of their absence in both. B and C have new uptimes in both, and the same wall clocks. No emitter ran. So every clock reads the same and every message is the same,
and any design gives the same time in both, though the truth differs by 5 s. The same holds if A's wall clock is put right as it wakes, since in the second history it may be set 5 s ahead too.

This covers only keeping the right time. A gap is safe in both histories, and the product now makes one. But a wall clock starts from a battery clock that counts whole seconds, so below 2 s the second history is every ordinary reboot of
one of two machines, and a fault of the cluster's own must make no gap.
