# N6950: a retried OpenTelemetry log counted twice after a failover

State: fixed

**Found by** a tester, which is a model, at b67779f6, while it checked the argument by which the rest of N6052 was called a limit. On real nodes it broke `at most once`, and its control with no kill passed.

**How it showed.** A log with no span or `log.record.uid` came again through a Collector that added an attribute which no rule reads. The lane failed over in between.

**Cause.** Only a lane's primary knows the hash of a log's type, time and declared fields. A new one has forgotten them, and knows that. But it took the receiver's word that the log was new, and the receiver compares all attributes.
So each side relied on what only the other could tell.

**Wrong guess.** That this could not be noticed. It cannot be *decided*, but doubt was always possible.

**Fix.** The receiver also remembers each such log's type and time. It does not vouch for a log that shares both with another, nor for the earlier ones in that batch. A lane that remembers the time decides as before, and one that does not makes a gap. No format changes.

| Not used | Why |
|---|---|
| The receiver compares the declared fields | It has no rules |
| A gap for any log that shares its type and time | With times in milliseconds, a busy service would always be in a gap |
| A mark for each record | It needs a new format, and spares a gap only if no marked log is itself from before the failover |

**Test.** `RepeatedRecordsTest.theReceiverDoesNotVouchForALogWithAnothersTypeAndTime` failed before. `RelayedLogsTest` has the lane's side. The tester's script and its control pass.

**Cost.** Up to 70 MB in the receiver. Logs with no identity and coarse times may give a short gap at a failover, or if they come over 195,000 logs late.
