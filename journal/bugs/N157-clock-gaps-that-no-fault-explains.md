# N157: `clock` gaps that the simulator's oracle could not explain

State: fixed

**Found by** the simulator, in six of 9,800 new seeds. It was not tried on real processes.

**How it showed.** A node said that it had to guess the time, which is a gap for rules with timers. No verdict was false. I took it for needless doubt, but printing each node's true error showed that the time had been wrong in every one.

| Cause | Seeds | Fix | Test |
|---|---|---|---|
| A node saw its suspension at the first reading of its clock, but another watch stepped over it up to 200 ms later. Meanwhile it gave the old time to nodes that had none, or won an election with it | 82000123, 82000781, 82001457, 83000597. In 83005044 of [N158](N158-seeds-that-were-not-traced.md), time stayed 206 ms behind | One watch makes up for stops and jumps alike, inside the reading that meets them. Readings and votes that were under way are dropped | `SlewedClockTest.theFirstReadingAfterAStopOrAJumpIsRight` |
| A stop or a jump of under 40 ms was not seen. So a jump of 120 ms with a stop of 95 was believed, and a stop of 26 ms was made up for twice | 82002127, 83003032 | The uptime is read whenever the wall clock has moved by 1 ms, and is allowed one of its steps of 10 ms, not four | `ClockJumpsTest.aLeadersClockThatStopsAndJumpsAtOnceDoesNeither` |
| A running clock with an error of under 250 ms won against witnesses that were later, and within that error | 82000123, 82000781 | It yields to them, whatever its error | `ClockElectionTest.soDoesOneThatMayHaveStoppedOnlyBriefly` |
| A running clock with an error of 5 s gave the whole cluster that error for seconds, though witnesses bore it out. Emitters' events became gaps | 83002452 | A witness that bears it out limits the error | `ClockElectionTest.aWitnessThatBearsOutARunningClockEndsItsDoubt` |
| The gap of a guess began at the first lane's frontier, which had stood still for 45 s | 91000098, with only faults of clocks and processes | It begins no earlier than the time that the lane's node had saved | `GuessedTimeTest` |

**Cost.** A node reads its uptime up to ten times a second, where it was six.

**Left.** Nothing. A jump of the leader's monotonic clock by 2 to 22 ms is finer than the uptime may show. It pushes the other nodes, and is a gap.
