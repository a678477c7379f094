# N3305: old times in a topic held rules up without end

State: fixed

**Found by** a tester, which is a model, with `finds/relays/slow_clock_holds_rules.py` and `finds/relays/dead_producer_holds_rules.py`. The fix of [N2101](N2101-kafka-backlog-counts-as-silence.md) caused it.

**Cause.** Any record from before a standstill was taken for a backlog, and the lane believed the command.

**Fix.** A batch says what time its backlog has got to. The lane does not wait for one that is over 90 s behind the log's promise, since it would only be late. The 90 s allow for what a restarted connector repeats.

**Test.** `RelayedLogsTest`, `StandstillTest`.

**A limit.** A producer that writes with a stopped clock holds its rules for 10 minutes, or 2 hours with `--debezium`, and not for the source wait. It held them for ever before.
For its first minutes it writes just what one long transaction does: records of one time, and no heartbeat that moves. So any shorter limit refuses a transaction of that length as late, and a late alert was judged better than lost events.
Kafka's timestamps do not tell the two apart, since an outbox may set those to its events' times. Nor do heartbeats that repeat one time, since a busy producer may send those.
`StandstillTest` had an expected failure with the very input of its test of a transaction, and the opposite assertion. No code can pass both, so it was removed. Another case holds the two limits.
