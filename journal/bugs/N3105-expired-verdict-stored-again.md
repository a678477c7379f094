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

A second reading weighed keeping the IDs of what is pushed out until the checkpoints have passed them, outside the size limit and with a bound of their own. It was not built either:

- **Only exact IDs are safe.** A filter or a shortened hash can take a new verdict for a repeat, which loses an alert. An ID has 16 bytes that do not compress, and the index finds it by its time, which is 8 more.
- **No bound covers the case.** A checkpoint may be 18 minutes old. At the 500,000 verdicts a second of [a storm](../sharing-the-verdict-log.md) that is 540 million IDs, or 13 GB. With a bound of 32 MiB, which is the least that the log itself gets,
  the repeats come back after 1.4 million verdicts, or 3 s of that storm. The test pushes out too few to reach such a bound, so it would pass with the bug still there.
- **The room is not there.** Where the disk is what pushes verdicts out, "outside the limit" is the reserve that lanes need to accept events.
- **They would be copied again and again.** The IDs must outlive a failover, so they belong in the log, which can lose only its start. Each turn of a small log would copy them all forward. A log of their own avoids that, and is a new replicated store.
- **The log does not know the checkpoints.** It would have to keep every ID for 20 minutes, or be told of each copy's checkpoint.

Marks by rule and range remain the one way whose size does not grow with the storm.

A third reading looked at the copies instead of the log. A copy could note on its own disk how far its verdicts have been acknowledged, and publish nothing below that in a replay. It was not built:

- It does not close the bug. A twin that trails, or a new copy, publishes those verdicts for the first time.
- After the verdict log has been put back from a copy, a replay stores again what that lacks. With such a note those alerts would be lost.

The log alone cannot close it. With B bits it has at most 2^B states, so after enough verdicts two storms with different IDs leave it the same. A verdict of only the first is then a repeat in one run and new in the other.
