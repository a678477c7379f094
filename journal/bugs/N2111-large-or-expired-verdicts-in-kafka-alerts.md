# N2111: `kafka-alerts` stops at a large verdict, and misses others in silence

State: open

**Found by** a tester, which is a model, at commit c0e276ff, with `finds/kafka/alerts_topic.py`. This is its account. No fix has been merged.

Cases of `alerts_topic.py`. The causes are read.

| Case | Kind, and what it takes | What happens | Fix |
|---|---|---|---|
| `large` | Missing alerts. One event with 100,000 control characters, which a message quotes twice | The record is over 1 MB. The command exits with 2 at every start, so no later verdict is written | `VerdictTopic.recordOf` drops only evidence. Cut the message too |
| `limit` | The same. A topic with a low `max.message.bytes` | The same, though the rest of that page is written | On `RecordTooLargeException`, write a shorter record |
| `first` | Missing alert, silently. It is stopped before the cluster's first verdict | Verdicts expire, and no `missed-` is written | `VerdictRoutes.page` reports no skip from cursor 0. Tell "saved 0" from "never ran" |
| `forgotten` | The same. Any long stop | Kafka forgets the cursor after 7 days, and verdicts expire after 30. So with the defaults, expiry by age never gives `missed-` | With no cursor, a topic that has had records and `Slicewatch-Complete` above 0, write it |
| `outage` | Crash. It is started while every node is down | It exits with 3 after 3 s, where `kafka` waits | Retry `client.clusterId()` in `KafkaAlertsCommand.call` |
