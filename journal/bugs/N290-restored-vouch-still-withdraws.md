# N290: `vouch --restored` still withdrew true violations, if numbered HTTP clients or Kafka went on sending

State: fixed

**Found by** a model that tried to break the [fix of N182](N182-restored-vouch-withdraws-true-violations.md) on real processes. That bug's script had stopped its load before the loss.

**How it showed.** With numbered posts, 542 of 598 true violations from before the loss were withdrawn. With Kafka, 32 of 136.

**Causes.** Sources that post kept the snapshot's position. A client's next post seemed to skip numbers, and that gap started at the snapshot. Kafka's records since the snapshot were read again, and were late.

**Fix.** The gap for skipped numbers starts no earlier than the lane's last loss. And for a source that the restored lane was awaiting, posted events up to what the shards had judged are refused as late, but are not logged as drops. Each rule has either judged them, or has them in a gap already: that of the loss, which starts at its own cut, or that of the source's silence.
That ends when the source promises a later time.

The first draft acknowledged them as repeats. A model that reviewed it showed that a source which was behind at the loss then lost new records without a word.

**Tests.** `OwnTimesTest.recordsThatALogSendsAgainAfterARestoreAreRefusedButNoNews` and `numbersThatARestoreLostAreNoGapInWhatWasJudged`, which failed before. The first script passes, with posts and with Kafka.

**Cost.** Records of a source that was behind at the loss are refused, up to what any rule had judged.

**Left.** Only what no design can know: a client that truly skipped numbers before the loss, or a record that is truly late in that stretch, looks the same, and withdraws nothing.

## A failover while Kafka is read again

The mark lasted for one term as primary. After a failover the rest of the records were logged as late, and withdrew true violations.

**Fix.** From level 4 the first entry after a loss has a note, `Judged`, with the time and the sources that post, and the head keeps the last one. The mark ends as before, when the source promises a later time.
Working it out from the log's last loss was dropped: that has the time of the loss and not what shards had judged, and is forgotten at a trim.

**Test.** The case of the first test above that has a failover failed before.

**Cost.** A few bytes in the head for each such source. Until the upgrade is finalized, the mark still lasts for one term.
