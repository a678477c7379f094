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
| A wall clock that was set during a suspension no longer agreed with the uptime, which hid it. Three of 1,000 seeds lost 0.2 to 4 s so | The uptime then decides alone, by the least that it allows | `ClockHolesTest.itsUptimeShowsThatThoughItsWallClockWasSet` |
| A virtual machine was paused with its uptime, and perhaps its wall clock, while every other node restarted | A restarted node says for a minute whether the time that it was given is over 100 ms behind its own witnesses. If half the nodes do, that is a `clock` gap. If most do, and at least two, time also steps to theirs (`Objections`) | `ClockHolesTest.aVirtualMachineIsPausedWhileEveryOtherNodeRestarts` |
| Voters that were paused with every clock saw no lapse, so the side that had overridden them stood down, as in [N42](N42-suspended-voters.md) | A leader's call has its wall clock. Nobody stands down for one that is over 2 s behind. Once that clock is set, `Lapses` sees it | `PartedHistoriesTest.votersThatWereSuspended…` |
| Witnesses and votes went stale if their node was suspended before it had the time | They are dropped, and the election starts again | The simulator's `KEEPS_TRUE_TIME` |

Silencing every emitter whose wall clock had gained was the first idea. It loses the witnesses just when all wall clocks were set, which is what they are for.
[Cluster time](../cluster-time.md) has the other options.

**Cost.** An emitter's `Time` has two more fields, which makes its protocol version 4. Nodes take 2 and 3 too, and older nodes refuse 4, so upgrade nodes first. The file `clock` gains two members, which read as 0.

Votes and the leader's calls each have one more field. A wrong override does not stand down by itself while the other leader's wall clock is over 2 s behind.

**Left.** A virtual machine is paused with its uptime, while every other *machine* restarts and no emitter runs on: `ClockHolesTest.aVirtualMachineIsPausedWhileEveryOtherMachineRestarts`, which is expected to fail.
Emitters of earlier releases still testify after a suspension, since their messages do not show one. Their version is known, so they could be left out, or count as a guess. That was not built.

## Why no design can know

Take two histories of nodes A, B and C. In the first, A is paused for 5 s with all its clocks, and the machines of B and C are down for 8 s. In the second, A runs on, B and C are down for 3 s, and they
boot with wall clocks that are 5 s ahead. A's clocks count 3 s of their absence in both. B and C have new uptimes in both, and the same wall clocks. No emitter ran. So every clock reads the same and every message is the same,
and any design gives the same time in both, though the truth differs by 5 s. The same holds if A's wall clock is put right as it wakes, since in the second history it may be set 5 s ahead too.

This covers only keeping the right time. A gap is safe in both histories, and the product makes none, so it does not take the safest course. A wall clock starts from a battery clock that counts whole seconds, so a gap for every difference
would doubt every timer at each reboot of one of two nodes. But that accounts for only a second or two. A model that reviewed this proposed a `clock` gap if every other machine has a new uptime, no emitter testifies, and their wall clocks have
gained over 2 s on the running clock. It would leave only shorter pauses, and was not built.
