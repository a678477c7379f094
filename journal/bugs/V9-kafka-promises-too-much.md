# V9: Kafka partitions promised too much

State: partly fixed

**Found by** a model, in a review of the feeds that it then reproduced on real brokers. Each gave false violations.

| When | Cause | Fix |
|---|---|---|
| A follower crashed | The end that Kafka tells stood still for 9 s, and looked idle | The look also asks for the record with the greatest timestamp. A leader declines to name one that is not replicated, and such a look promises nothing |
| A leader's host vanished | Producers wait 30 s for it, and got 5 s | They get until 35 s after the last answer, if the epoch has changed |
| A partition was added | The others promised on for 5 s | No look counts until all partitions are registered |
| Ignored records had a `time` to come | It was taken as a promise | A record promises no more than its Kafka timestamp |
| Cluster time was off the wall clocks | The bound lacked that | The node adds it |
| A type was declared while the command was down | See V35 | |
| A record was from the future | See V33 | |

Registering an added partition was not enough: one false violation stayed. Its first records were late in their own lane, whose frontier nothing had held. So if it has records by then, an older partition logs that moment as a gap.

The admin client cannot ask for a leader's true end without rights on the whole Kafka cluster. The greatest timestamp needs only those on the topic. The consumer also waited 30 s for a vanished leader, and now waits 5 s.

**Tests.** `ProgressTest`, `RelayedEventsTest`. The reviewer's cases pass on real brokers. Those with two brokers are too slow for CI, so no test there covers `Brokers.ends`.

**Cost.** A look at a replicated partition is three requests. After a leader's crash, alerts wait 35 s, and the partition may become a gap. An added partition that is written to at once is a short gap.

**Left.** These are from reading, and have no test:

- A missing follower goes unseen on brokers before 3.0, and while an older record has the greatest timestamp.
- A producer that was idle when its leader vanished waits its 30 s from its next record, however late that is.
- Producers that are turned away for too few replicas are not seen at all.

In each case the records break `--max-delay`, are late, and withdraw what they averted. No look at a broker shows these cases, so a test needs several brokers with faults, and none was written.
