# N340: a healthy source that lagged by more than the source wait was called silent

State: fixed

**Found by** a model that tested the clients and connectors on real processes.

**How it showed.** With `--max-delay 40s` and no fault, Kafka partitions were `silent` after 30 s. Records within the delay were then refused as late, and five true violations were suspects or were missed. A Java bridge that was 40 s behind had all its events refused.

**Cause.** A promise was a sign of life only if it passed what the lane already had. For a new source that is the lane's floor, and for a restarted one its old promise. Promises that lag by 40 s stay short of either for 40 s.

**Fix.** A source with its own times is also heard when its promise is later than its last one (`Watch.stated`). A fall of up to 1 s is ignored, so a stuck promise that wavers with a clock's error is still silence. The first promise that a new primary sees proves nothing, so a failover does not start the wait again. The first form allowed any number of falls, which was [N422](N422-replaying-source-holds-rules.md).

**Tests.** `OwnTimesTest.aLogWhoseDelayIsLongerThanTheSourceWaitIsNotSilent` and the tester's scripts.

**Cost.** Rules wait for such a source for as long as it lags, as they do for any other that moves on.

That cost was [W19](W19-clock-behind-holds-rules.md). Now only a log that states its delay may start further behind than the source wait.
