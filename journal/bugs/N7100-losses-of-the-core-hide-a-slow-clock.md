# N7100: losing its core hid a slow clock from an emitter

State: fixed

**Found by** a model that traced CI's failures. Java's `SlewGauge` gave 0 for a slow clock once in 3,000 measures. After [N7000](N7000-node-understates-a-slew.md), Node's still gave too little in 9 of 2,000 on crowded cores, down to 0.

**How it could show.** An event's clock bound was too narrow while a time daemon slowed the clock and the cluster or the agent was away. That can turn a race into a false violation.
Python and Go read the unslewed clock, as does Java with native access, so they measure nothing.

**Cause.** A spin compares the monotonic clock with the thread's CPU time. Time without the core adds to the first alone, and so makes up for a slow clock. One spin that showed no slew ended the measure, and otherwise the slowest spin counted, though every one may have lost time.

**Fix.** One method in both languages. A spin reads both clocks all along, and is void if they part by over 1 µs between two readings. There is no slew once five undisturbed spins have shown none. Otherwise the largest of up to 20 counts, and with fewer than five the fastest slew is assumed.

| Option | Outcome |
|---|---|
| Void a spin when the kernel's count of the thread's turns has changed | Not built. It misses time that a hypervisor takes, and Java has no such count |
| Void a spin that has a long step | Node's steps vary from 3 to 50 µs with no loss, while the two clocks stay within 50 ns |
| One reading at each end of a spin | With no slew the median was 2,900 ppm in Java and 1,600 in Node. Now the promptest of four counts, and it is 0 |
| A margin of 400 ppm on a slew that is found | Node was under the truth in 4 of 2,000, by up to 330 ppm. The margin is now up to 4,000 in Node, and 800 in Java, which had 47 to spare |

**That fix made a bug.** At first the largest of just five spins counted. Warm, noise then passed for about 900 ppm in one measure of six, which seemed cheap. But a slew of over 1 ms makes an emitter go back on its promises, and real measures are cold.
`ProcessTest` failed so after a stall of 2 s. It was never released.

| Of 240 measures in fresh processes, with no slew | Before | Largest of five | Now |
|---|---|---|---|
| Java took it for a slew | 0 | 95 | 0 |
| Node did | 6 | 149 | 0. With 100 tries in place of 300, 48 |

**Test.** `SlewGaugeTest.lossesOfTheCoreDoNotMakeUpForASlowClock` and `ClientSettingsTest.norOnAHostThatKeepsInterruptingIt`, on made-up hosts. Both measured 0 before. `readingsThatJitterAreNoSlew` is for the other side.

**Cost.** With no slew a measure spins for at least 1 to 1.3 ms, where Java's took 0.2 ms. A cold Node may spin for tens of ms, once.

**Left.** It assumes that no core is taken away and given back within 1 µs, in each of five spins.
