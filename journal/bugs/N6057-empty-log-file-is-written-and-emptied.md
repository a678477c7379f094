# N6057: an empty log file that is written and emptied between two looks loses its lines with no gap

State: fixed

**Found by** a tester, which is a model, that read an exemption in `LogFaultsPropertyTest`, and then tried it on real processes. Its control, with no truncation, passed.

**How it showed.** While the agent was down for a second, an empty file got one line and was truncated. The order that this line had shipped was a violation.

**Cause.** The agent has read nothing of the file, so its size shows no truncation. The test called such lines untraceable, but they leave two traces.

**Fix.** Every file has a mark, with its time of modification. If that moves and the file is still empty, there is a gap.
If the file has been written again, rotation's copy tells: a rotated file that is younger than the file itself was not made by renaming. So does a compressed one
that no followed file accounts for ([N7400](N7400-log-agent-guesses-which-file-is-which.md)).

**What cannot be noticed.** A bare truncation that is followed by a write. The inode, its birth, its bytes and its last change are then those of a file that was written
once, and Linux keeps no count of changes that a program may read. `inotify` reports both as one modification, and nothing while the agent is down. A gap for every file that is first
written during an outage would be sound, but each deploy in an outage would then turn its violations into suspects. So it is a limit, and the way round it is to rotate by renaming.

**Test.** `LogRelayTest#anEmptyFileThatWasWrittenAndTruncatedUnwatchedIsAGap` and `#soIsOneThatWasWrittenAgainIfACopyShowsTheTruncation`. Both failed before.
