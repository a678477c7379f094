# N2101: a Kafka backlog that took over 30 s to read was refused as late

State: fixed

**Found by** a tester, which is a model, with `finds/kafka/moving_backlog_is_lost.py` and `finds/kafka/heartbeats_stand_still.py`. One large transaction did the same, and so did a restart with `--heartbeats --max-delay 40s`.

**Cause.** Only a rising promise was a sign of life, and a backlog cannot promise until it has been read.

**Fix.** A batch can say that its log is catching up, and the lane then goes on waiting. The command says so while a backlog moves, while it rereads IDs, while heartbeats come that do not count yet, and while records from around the start of the standstill arrive in any partition (`Standstill`). Counting every record as life would let a live producer make rules wait for a dead one for ever. Between nodes the sign is a last part with no lines, so no message changes its shape.

**Test.** `RelayedLogsTest`, `StandstillTest`, `PartitionTest`, `RecentIdsTest`.

**Cost.** Rules wait for the whole backlog. During a standstill each command samples all partitions with one more consumer. Beside a producer that lags, a dead one becomes a gap up to 30 s and that lag later. [N3301](N3301-batch-jobs-are-lost.md) and [N3305](N3305-old-times-hold-rules.md) have what this fix missed and caused.
