# N147: a new leader took its own suspension for a slow clock

State: fixed

**Found by** the simulator's check of true time, in one of some thousands of seeds. Cluster time ended 1.3 s ahead.

**Cause.** The leader was suspended between its second and third round trips with each node. It answers a heartbeat at once, so two neighbouring trips set no upper limit on a rate. All four fitted a gain of over 60%, and time ran at that for two seconds.

**Fix.** A rate takes five trips, of which three in a row are on one side of any stop.

**Test.** `ClockRatesTest.norIsOneBetweenTwoTrips`. **Cost.** A new leader corrects a drift one second later.
