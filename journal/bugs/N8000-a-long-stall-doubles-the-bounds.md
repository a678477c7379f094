# N8000: after a long stall the nodes' own error doubled the bounds, and made gaps

State: partly fixed

**Found by** a model, with probes in four real nodes that were paused for 300 s.

**How it showed.** Late bounds were 805 ms, where drift explains 375. In the simulator a stall of 8 minutes made a `clock` gap, though the manual allows 13.

**Cause.** The nodes' clocks may have drifted too, and they state that as their error. It stood at 377 ms for 4.5 s, and then halved each second. Emitters hoped for a better reading for only 3 s.

**Fix.** While the node states over 20 ms, they wait for an eighth of the stall, and at most 10 s. A good reading ends that at once. Waiting makes no bound untrue.

**Test.** `StalledClusterTest.aStallOfEightMinutesMakesNoGap`, which fails without it.

**Left.** The agent still waits only 3 s. It brings a new emitter only after a reading, so a longer wait would make that late. It would first have to announce the emitter with an empty batch. This is from reading, and has no test.

**Cost.** After 300 s, lanes start about 4 s later. [The journal](../first-seconds.md#what-stands-in-the-way) says how the nodes might agree sooner.
