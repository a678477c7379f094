# N8001: after a stall, every source asked for the time a hundred times a second

State: fixed

**Found by** a model, from the nodes' stated error in a probe, and then counted in the simulator.

**How it showed.** After a pause of 60 s, one source asked 172 times. With 40,000 of them, lanes and senders are full for as long as that lasts.

**Cause.** A loose reading was retried after 10 ms. But these were loose because the node was unsure of the time, which takes seconds to pass.

**Fix.** Such a reading is retried after 250 ms. On real nodes, 12,000 sources then asked about six times each after a pause of 40 s.

**Test.** `StalledClusterTest.afterwardsItSeldomAsksForTheTime`, which failed before.
