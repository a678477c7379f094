# N290: `vouch --restored` still withdrew true violations, if numbered HTTP clients or Kafka went on sending

State: fixed

**Found by** a model that tried to break the [fix of N182](N182-restored-vouch-withdraws-true-violations.md) on real processes. That bug's script had stopped its load before the loss.

**How it showed.** With numbered posts, 542 of 598 true violations from before the loss were withdrawn. With Kafka, 32 of 136.

**Causes.** Sources that post kept the snapshot's position. A client's next post seemed to skip numbers, and that gap started at the snapshot. Kafka's records since the snapshot were read again, and were late.

**Fix.** The gap for skipped numbers starts no earlier than the lane's last loss. And for a source that the restored lane was awaiting, posted events up to what the shards had judged are repeats, since the frontier could not have passed without them. That ends when the source promises a later time.

**Tests.** `OwnTimesTest.recordsThatALogSendsAgainAfterARestoreAreRepeatsAndNotLate` and `numbersThatARestoreLostAreNoGapInWhatWasJudged`, which failed before. The first script passes, with posts and with Kafka.

**Cost.** None.

**Left.** Only what no design can know: a client that truly skipped numbers before the loss, or a record that is truly late in that stretch, looks the same, and withdraws nothing. The mark for repeats lasts for one term as primary. If the lane fails over while
Kafka is still being read again, the rest is late, which is the safe side.
