# V12: cluster time lost a suspension

State: partly fixed

**Found by** models that ran 10,000 new simulator seeds, and checked the promises on real processes. Time ended over 90 ms behind in about 2% of seeds.

**How it showed.** Timers that spanned the suspension gave false violations, or hid true ones with no verdict.

| Cause | Fix | Test |
|---|---|---|
| Only other nodes' running clocks put a stopped one right, and they had restarted | A node steps its clock when its wall clock and its machine's uptime have both gained as much on it (`SuspensionWatch`). A post that waited through the step is dated from before it | `LostSuspensionTest`, `TimersOverFaultsTest`, `ClusterTimeTest` |
| A running vote won whatever its error | It yields to a witnessed one inside that error | `ClockElectionTest` |
| A suspended emitter outvoted right wall clocks | An emitter whose uptime shows a suspension does not testify. Each process counts once, and of witnesses that disagree the later wins | `SuspendedWitnessTest`, `WrongClocksTest` |
| A node that had stepped over its suspension kept the low end of its bound, so a new leader that was behind pulled it back | The low end follows one check later | `SlewedClockTest`, seed 62000310 |
| Witnesses and votes went stale if their node was suspended before it had the time | They are dropped, and the election starts again | The simulator's `KEEPS_TRUE_TIME` |

Silencing every emitter whose wall clock had gained was the first idea. It loses the witnesses just when all wall clocks were set, which is what they are for.
[Cluster time](../cluster-time.md) has the other options.

**Cost.** An emitter's `Time` has two more fields, which makes its protocol version 4. Nodes take 2 and 3 too, and older nodes refuse 4, so upgrade nodes first. The file `clock` gains two members, which read as 0.

**Left.** A paused virtual machine whose uptime stops too, while every other node restarts, if it goes on leading: `ClockHolesTest.aVirtualMachineIsPausedWhileEveryOtherNodeRestarts`. Emitters of earlier releases still testify after a suspension.
