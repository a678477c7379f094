# N3301: Kafka's records were refused as late while their producer was busy

State: fixed

**Found by** a tester, which is a model, after [N2101](N2101-kafka-backlog-counts-as-silence.md) was fixed: `finds/relays/real_batch_job_is_lost.py` and `finds/relays/batch_job_is_lost.py`, `finds/relays/open_transaction_is_late.py` (N3302) and `finds/relays/restart_with_seldom_heartbeats.py` (N3303).

| When | Cause | Fix |
|---|---|---|
| Debezium writes one large transaction after another | Its heartbeats come in bursts, and each break started their count again | A restarted connector first repeats what followed any unwritten record, so its heartbeats go back in time. A break after which they go on is no restart, if Kafka's timestamps show the same break |
| The transaction is in a table that the command does not read | Only its own topics were sampled | So are those with the prefix of the heartbeats' topic |
| A Kafka transaction is open for over 30 s | A backlog had to move | An end that grows behind an open transaction is a sign of life, for up to 15 minutes. N3302 is fixed |
| The command restarts, and heartbeats are over 15 s apart | Only the second that it heard was a sign of life | So is the first, and so are those of the last `--max-delay`. N3303 is fixed |

Taking every heartbeat for a sign of life was the simpler fix. It would have lost nothing, but would have held all alerts for as long as the job ran.

**Test.** `ProducerProgressTest`, `PartitionTest`. Only a script checks other tables.

**Cost.** A dead producer's open transaction holds rules until it is aborted, if others write behind it.

**Topics of another prefix.** At first these still looked like a dead connector, as the case `other` of `batch_job_is_lost.py` showed.
Now, after 10 s of standstill, every readable topic is sampled. A change counts if its `source.name` is that of a connector whose
heartbeats are followed. A topic that holds no changes is read once in each standstill ([N4181](N4181-shared-topic-hides-a-transaction.md)). `NewestRecordsTest` fails
without that. The case and its control pass.

**A limit.** A connector that writes only topics which the command may not read gives it the same answers from Kafka as one that is
down. So does one whose records do not name it, beside any other producer. Waiting in those cases means waiting for every dead connector, which is
what a longer source wait does. What then comes late is a gap.
