# N4020: A retried batch repeats its gap

State: fixed

**Found by** CI on crowded cores. `KafkaTest.recordsFromBeforeTheFirstStartOrDeletedUnreadAreGaps` got two `inconclusive` verdicts for one gap.
`finds/kafka/first_gap_is_told_twice.py` then showed up to four equal gaps in 5 of 8 partitions. Each needed its own dismissal.

**Cause.** A log's first batch goes to another node too if it takes over 0.1 s. A lane knows a repeat by its position, and a batch without
records does not move that.

**Fix.** The lane's primary remembers the last 1,024 losses of such batches, and logs each once. Having `kafka` register one offset early would
have needed no memory, but would have missed the same mistake in `otlp` and the agent.

**Test.** `RelayedLogsTest.aBatchWithoutRecordsThatIsSentAgainMakesItsGapOnce`, which fails without the fix. The script and its control pass.

**Cost.** None. A retry that spans a failover still logs the gap again, which doubts nothing more.
