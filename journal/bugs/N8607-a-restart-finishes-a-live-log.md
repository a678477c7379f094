# N8607: after a restart, the agent took a quiet log for finished though its writer had it open

State: fixed

**Found by** a tester, which is a model, on real processes. It gave a false violation, and passed without the restart.

**How it showed.** A log with an older date, or a rotated one that its service never left, had been quiet for five minutes when the agent started. It was written once more and compressed between two listings. Those lines were lost with no gap.

**Cause.** The fix of [N7019](N7019-a-live-log-is-judged-by-its-name.md) asks the kernel through the file's descriptor. A file that looked finished was never opened, so nobody asked.

**Fix.** Every file is opened once when it is first listed, and closed at once if it has no writer.

**Test.** `LogFilesTest.norIsOneThatWasIdleBeforeTheAgentStarted`.

**Cost.** A few system calls for each old file at a start.
