# N2507: `alerts --follow` and `kafka-alerts` exited after a restore

State: fixed

**Found by** a tester, which is a model, with `finds/operations/readers_exit_after_restore.py`. Both ended with status
2, which supervisors take as final.

**Cause.** The new cluster's log is shorter, so it refused the cursor before the reader had seen its ID.

**Fix.** On that refusal `VerdictFeed` asks for the log's end, and starts again if another cluster answers. After
folders are put back, cursors leap past all that were used ([N2501](N2501-restored-folders-make-no-gap.md)).

**Test.** `VerdictFeedTest`, and `RestoredFoldersTest.aReaderMissesNothingAfterOneCopyIsPutBackTwice`. **Cost.** None.
