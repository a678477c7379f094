# N6850: a Kafka cell of `bench/shapes` failed with 13,943 inconclusive verdicts

State: fixed

**Found by** the first live run of that cell, with two nodes, the load, a producer, a broker and the relay on three busy cores. Its output was not kept, so the cause comes from runs like it.

**Cause.** The benchmark, and not the product. It tells the relay that no record is more than 5 s late. The load's events pass through a pipe to one producer, which on a starved core falls further behind.
The cluster then refuses them as late, as it must, and each is a suspect in several rules.

| Run, at `b67779f6` | Longest time from an event to the broker's answer | Result |
|---|---|---|
| 50,000/s, machine's load about 40 | Not measured | Passed |
| 50,000/s, load 180 | 43.8 s | 19,499 inconclusive, of which 19,075 were suspects. It was cut off before its own check |
| 2,000/s, the relay stopped for 15 s | 2.0 s | Passed: 59 alerts, and none inconclusive |
| 2,000/s, the broker and the producer stopped for 15 s | 15.8 s | Passed. The relay takes that for an outage, and waits |
| The same at a load of 180, beside another cluster | 17.7 s | The relay counted as silent, and its backlog was late: 236,689 inconclusive. No alert was false or missing |

So a relay that is behind makes a wait, and only a broken delay or 30 s of silence makes doubt. Why the last run's silence reached 30 s was not measured. The stop, the relay's grace of 5 s and a starved start would add up to it.

**Fix.** The producer notes its longest delay, and a cell in which that was over 5 s says so. Such a cell still fails.

**Test.** None in the suite, which does not run that cell.
