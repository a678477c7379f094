# N4181: A second connector in a topic hides a transaction

State: fixed

**Found by** a tester, which is a model, with `finds/connectors/shared_topic_hides_a_transaction.py shared`. All 10 changes behind the transaction were late.

**Cause.** The fix of [N3301](N3301-batch-jobs-are-lost.md) gave up on a topic for good at one record of another connector.

**Fix.** Only a topic with a record that is no change is given up, and only for that standstill. The last 100 records of a partition are searched.

**Test.** `NewestRecordsTest`, which failed without the fix. The script and its control pass.

**Cost.** Other connectors' topics are sampled three times a second while a standstill lasts.
