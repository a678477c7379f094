# N225: a log whose two disks were both vouched for with `--restored` used its offsets again

State: fixed

**Found by** a model that tested restores on real processes.

**How it showed.** Two of three nodes were restored, and were the verdict log's pair. `alerts --from` then missed 158 of 300 later violations, and exited with 0.

**Cause.** With both copies present, the longer counted as whole. The word reached the logs through the map, after they had gone on.

**Fix.** A node that gets the word before its logs start passes it to them, and the copies tell each other. If both have it, the log goes on after a [loss](N43-restored-shard.md), which for a lane is a gap.

**Test.** `RestoredVerdictLogTest.aReaderGetsEveryLaterViolationWhenBothHoldersWereRestored`, which failed before. The first script passes.

**Cost.** A flag in one message.

**Left.** Only what no design can know: if the controller runs without those two, the log goes on before anyone can say that both are old. Two copies that agree look like two that restarted,
and waiting for an operator after every such restart would stop the cluster at each power cut. Where the word does come first, readers are [told of the loss](N180-restored-verdict-log-reuses-cursors.md#telling-readers).
