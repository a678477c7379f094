# N3105: a replay stores an expired verdict again

State: partly fixed

**Found by** a tester, which is a model, at commit 6de7f98a, with `finds/core/replay_stores_trimmed_verdicts_again.py`.

`replay_stores_trimmed_verdicts_again.py`. **A repeat. A short retention, and a restart of all nodes.** 1 of 1. Control not run.

A reader with a cursor got 1 of 20 verdicts twice, with the same ID. **Cause.** `VerdictAppender` rebuilds its index from what the log still has.

**Fix.** Expiry and trimming are now apart. An entry in the log says that verdicts have expired, and readers get them no more. They stay on disk, where they still stop repeats, until they are 20 minutes old or their room is needed. A copy checkpoints at least every 18 minutes.

| Not used | Why |
|---|---|
| Dropping whatever is older than the newest expired verdict | It would lose the true verdicts of a rule that is behind |
| Expiring only behind every checkpoint, or refusing a short retention | A change of retention must act within seconds |
| IDs in the log's head | A storm has millions |

**Test.** `VerdictLogTest.aReplayStoresNoExpiredVerdictAgainAndAFailoverBringsNoneBack` failed before. `expiredVerdictsMakeRoomBeforeAnyOthersAndWithoutAWarning` guards the room.
`verdictsExpireAfterTheRetentionAndNotBefore` demands the expiry as early as before, and the trim 18 minutes later. The script and its control pass.

**Cost.** A retention of under 20 minutes frees the disk no sooner than that.

**Left.** A verdict that a limit of size pushes out before its shard's next checkpoint can still be stored again, with the same ID. So can one that has expired and whose shard has not checkpointed for 20 minutes.
Remembering those takes the room that the limit denies, and waiting for the checkpoint would hold up new alerts. `VerdictLogTest.aReplayStoresNoVerdictAgainThatGaveWayToOthers` is expected to fail.
