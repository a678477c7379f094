# N8000: after a long stall the nodes' own error doubled the bounds, and made gaps

State: fixed

**Found by** a model, with probes in four real nodes that were paused for 300 s.

**How it showed.** Late bounds were 805 ms, where drift explains 375. In the simulator a stall of 8 minutes made a `clock` gap, though the manual allows 13.

**Cause.** The nodes' clocks may have drifted too, and they state that as their error. It stood at 377 ms for 4.5 s, and then halved each second. Emitters hoped for a better reading for only 3 s.

**Fix.** While the node states over 20 ms, they wait for an eighth of the stall, and at most 10 s. A good reading ends that at once. Waiting makes no bound untrue.

The agent at first kept its 3 s, since it brought a new emitter only after a reading, and a longer wait would have made that late. It now announces one with an empty batch if no reading has come within 75 ms, and waits as long as the others.
That batch promises nothing, so the lane waits from its own frontier.

**Test.** `StalledClusterTest.aStallOfEightMinutesMakesNoGap`, `ClientTimesTest.afterALongStallItWaitsForTheNodesToAgree` and `ClientRelayTest.aNewcomerIsAnnouncedWithoutWaitingForAGoodReading`. Each fails without its fix. No real agent has been stalled for that long.

**Cost.** After 300 s, lanes start about 4 s later. [The journal](../first-seconds.md#what-stands-in-the-way) says how the nodes might agree sooner.
