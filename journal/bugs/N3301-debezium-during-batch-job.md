# N3301: Debezium by the recipe loses changes during a batch job

State: open

**Found by** a tester, which is a model, at commit f42c316b, with `finds/relays/batch_job_is_lost.py`, `finds/relays/real_batch_job_is_lost.py`. This is its account. No fix has been merged.

**Loss, as a gap. No fault.**

| Script | Refused as late |
|---|---|
| `real_batch_job_is_lost.py`: real Postgres and Debezium, 100 s of 15,000-row batches | 67 of another table's 187 rows |
| `batch_job_is_lost.py two`: two transactions of 40 s | 465 of 3,745 |
| `batch_job_is_lost.py steady`: one of 3 s after another | 910 of 3,730 |
| `batch_job_is_lost.py other`: one of 40 s, in a topic that the command does not read | All 50 behind it |

Two earlier drafts of the first script passed. They left the connector more time between batches.
**Cause.** Heartbeats come in bursts between transactions, and `ProducerProgress.heard` starts again at each break, so none counts.
`Standstill` credits only times up to 30 s after its own start, and `NewestRecords` sees only the command's topics.
**Fix.** Take a rise in every listed producer's heartbeats as life, also across breaks, and move the standstill's start with it.
`other` needs a sample of the connector's other topics too.
