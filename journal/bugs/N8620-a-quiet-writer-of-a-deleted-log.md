# N8620: an agent that may not ask for a file's writers let go of a quiet service's old log

State: partly fixed

**Found by** a developer, which is a model, by reading. [N7019](N7019-a-live-log-is-judged-by-its-name.md) had part of it under "Left".

**How it showed.** The agent was neither root nor the log's owner. The log was rotated or deleted, and its service, which never reopened it, was quiet for five minutes. Its later lines in the deleted file were lost with no gap.

**Cause.** The kernel tells such an agent nothing of writers, so five idle minutes decided.

**Fix.** Where the kernel does not tell, a family's last written file is held while the log that was made in its place is empty. That is the sign that [N7406](N7406-log-is-deleted-under-its-writer-unwatched.md) goes by. No rule waits for it.

**Test.** `LogRightsTest.anothersQuietLogIsKeptUntilItsSuccessorIsWritten`.

**Cost.** A deleted file keeps its room on the disk until its service next logs a line.

**Left.** If no file is made in its place, it is let go after five idle minutes, since each job or pod that has ended would otherwise keep its room for good. Untried: an `inotify` watch, which outlives the agent's descriptors and tells of a write and of the inode's end.
`LogRightsTest.soIsOneThatHasNoSuccessor` is expected to fail.
