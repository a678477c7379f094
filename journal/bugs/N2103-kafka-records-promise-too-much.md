# N2103: records and heartbeats promised more than they proved

State: fixed

**Found by** a tester, which is a model, with `finds/kafka/heartbeats_backlog_is_late.py`, `finds/kafka/heartbeat_from_future.py` and the case `incremental` of `finds/kafka/wrong_times.py`. Each gave false violations, and refused records as late.

**Cause.** With `--heartbeats`, one producer's records promised their own times, though that mode asks for no order. A heartbeat's time was checked against a timestamp from the same clock. A snapshot's rows have the connector's clock.

**Fix.** With heartbeats, records promise nothing. Times are checked against the cluster's. A snapshot's rows promise nothing with `--progress records`.

**Test.** `PartitionTest`, `HeartbeatTopicsTest`. 

**Cost.** With heartbeats, a backlog is judged once it has been read, and not on the way.
