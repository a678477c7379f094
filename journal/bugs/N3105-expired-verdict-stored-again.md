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
The script passes, so it is no longer listed as open.

These ways to close it were weighed later, by reading. None was built.

| Option | Why not |
|---|---|
| For each rule, drop what is no later than its newest verdict that was pushed out | A range that is behind the others would lose its true verdicts, unseen even by a live follower |
| Keep only the ID and time of what is pushed out | About 20 bytes each. A quarter of the limit would then cover a storm only about twice as fast as the one that overruns it now |
| Checkpoint early when the log is short of room | It narrows the window, at the worst moment for checkpoints. A copy that was down or is behind still repeats |
| Hold a storm back until the oldest verdicts are behind every checkpoint | A repeat becomes a late alert, and one copy that is down stops the rule |
| Each copy says how far it has stored a rule's verdicts in its range, and the log drops a replay below that | It is the only one that closes it. It needs a mark for each rule and range in the log's head, and two messages. It is safe only if twins give a verdict at the same cut, which scouts, held-back violations and withdrawals do not. A mistake there loses an alert, where today one is repeated with its ID |

The last becomes simple if a copy's position in the log comes to decide all its verdicts.
