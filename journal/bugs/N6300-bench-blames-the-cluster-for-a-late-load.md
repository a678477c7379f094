# N6300: `bench` counts as false the deadlines that its own load missed

State: fixed

**Found by** a run on a starved machine: two nodes, 400,000 events/s, alerts 160 s late. It counted 5.7 million false alerts and 240 missing ones. Its output was not kept.

**Cause.** The alerts were true. The load plans each settlement up to 20 s after its hold, and an emitter stamps an event when it is really emitted. So a load that falls over 10 s behind breaks the 30 s deadline, and `bench` expected only what it had planted.
A hold that has timed out ignores its later steps, so some planted violations no longer happened, and were counted as missing.

Two nodes took 40,000 events/s for 55 s, and processes were stopped for 20 s. One run each:

| Stopped | `bench` of | False | Missing | Holds settled within 2 s of a deadline, or after it |
|---|---|---|---|---|
| The load | 18d8358e | 71,791 | 10 | Not counted |
| The load | This fix | 0 | 0 | 102,111 |
| Both nodes | This fix | 0 | 0 | 0 |

In the second run, each of the 76,000 or so alerts that nobody planted was a deadline of one of those holds. The first run's own evidence is gone, so that it had this cause is an inference: 5.7 million are 28 s of its holds.

**Fix.** The load compares each settlement's time with its hold's. A deadline's alert on a hold that it settled late is not false, and that hold's other planted violations need not come. The run still fails, and says that the load was late.
Before, it only added that it "may itself have missed deadlines".

**Test.** `PlayerTest.deadlineThatAStoppedLoadMissedIsNoFalseAlert`. The same alert on a hold that was settled in time is still false there.

**Left.** `bench` does not demand those deadlines' alerts, since such a run fails anyway.
