# N2501: folders that were put back by the manual gave false violations, and no gap

State: fixed

**Found by** two testers, which are models, with `finds/operations/restored_folders_give_false_violations.py` and
`finds/durability/restore_steps_give_false_violations.py` (N2202). Nodes were stopped in turn with SIGTERM and copied.
After the manual's eight steps, all 100 deadlines that had been met since the copy were violations.

**Cause.** The steps left one node empty so that some lane would wait for it, and the vouch that ended the wait made the
gap. A node hands its lanes over at SIGTERM, so in the copy the first to stop held none, and nothing waited. The vouch
still answered that what the disk lacks is a gap.

**Fix.** `node mark-restored DIR` marks every segment of a stopped node's folder. A log whose copies are both marked
goes on after a loss, which is a `vanished` gap of every type. [The decision](../marking-restored-folders.md) has the
options. The vouch now says that what did not wait has no gap.

A loss used to move a log's offsets on by a fixed leap. Putting one copy back twice then used the same cursors twice, so
a reader missed verdicts. The offset after a loss is now the time in microseconds.

**Test.** `RestoredFoldersTest`. Its first three cases failed because the simulator ignored maps older than the newest
it had seen, which a restore brings back. `believeOlderMaps` lets it follow them. The four scripts that followed the
eight steps now follow the new ones, and demand the same.

**Cost.** One more step in the runbook, and two fewer. Nothing can tell a copy that was put back without the mark from
an outage: the folder is the same, byte for byte.

A tester read that a plain `node vouch`, which `status` advises when a copy is missing, erased the marks. It no longer
does, and a marked copy loses entries whoever vouches for it. That case has no test of its own.
