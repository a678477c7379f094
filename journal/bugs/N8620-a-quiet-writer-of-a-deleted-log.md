# N8620: an agent that may not ask for a file's writers let go of a quiet service's old log

State: fixed

**Found by** a developer, which is a model, by reading. [N7019](N7019-a-live-log-is-judged-by-its-name.md) had part of it under "Left".

**How it showed.** The agent was neither root nor the log's owner. The log was rotated or deleted, and its service, which never reopened it, was quiet for five minutes. Its later lines in the deleted file were lost with no gap.

**Cause.** The kernel tells such an agent nothing of writers, so five idle minutes decided.

**Fix.** Time now decides only whether a deleted file's line is read or is a gap. Before the agent closes such a file it puts an `inotify` watch on it, which takes only the right to read (`ReleasedFiles`).
The watch ends when the last process closes the file, which for a finished job is at once. Until then each write is a gap, and the file keeps its mark as `ORPHANED`, so a restarted agent waits as in [N7406](N7406-log-is-deleted-under-its-writer-unwatched.md).
If no watch can be had, the file stays open.

Lines are better than gaps, so a family's last file is also held while the log that was made in its place is empty. If none was made, it is held for an hour, as one of at most 64 files that have 64 MiB together.

| Not used | Why |
|---|---|
| Hold every such file for good | Each job or pod that has ended would keep its room on the disk |
| Count `IN_OPEN` and `IN_CLOSE_WRITE` while it is held | The opens from before the watch cannot be counted |
| Let go, see whether it lives on, and take it again | Only another process's descriptor leads to it then |

**Test.** In `LogRightsTest`: `soIsOneThatHasNoSuccessor`, which was expected to fail, `itIsLetGoInTheEndAndThenEachLineIsAGap` and `anothersQuietLogIsKeptUntilItsSuccessorIsWritten`.
It only reads more and adds gaps, so it makes no violation false.

**Cost.** Up to 64 MiB of disk for an hour, and a restart in that hour is a gap. A reader that keeps a deleted log open passes for a writer if the agent then restarts.

**Left.** A write through a memory mapping gives no event. A rotated file that was closed after five idle minutes, with its successor in use, has no watch if it is deleted later.
