# N2113: healthy Kafka partitions promised nothing

State: fixed

**Found by** a tester, which is a model, with `finds/kafka/heartbeats_never_count.py` and `finds/kafka/tiered_partition_stands_still.py`. Rules stalled, and gave needless suspects.

**Cause.** Heartbeats were not unwrapped, their topic's partitions were listed once, and a partition with all its records in tiered storage seemed to hide some.

**Fix.** Heartbeats are read like events, each poll looks for new partitions, and the end is compared with the local start too.

**Test.** `HeartbeatTopicsTest`. Only the script checks tiered storage. **Cost.** One more request for each look at a replicated topic.
