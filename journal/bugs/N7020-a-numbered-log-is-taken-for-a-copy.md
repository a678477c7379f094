# N7020: a numbered log that starts beside a busy one is taken for its copy

State: open

**Found by** a model that attacked the fix of [N7400](N7400-log-agent-guesses-which-file-is-which.md).

**How it showed.** With no rotation, eight logs `app.N.log` started beside a busy `app.log`. About a second of each was left out, in a gap, which gave 375 suspects.

**Cause.** `FileChanges.adopt` takes a younger file with a rotated name for a copy of the log. Its lines are then passed over while their times lie among the log's.

**No fix has been tried.** A copy starts with the log's first event, or with one that the log had before a truncation, and the marks could show that it does not.

**Test.** `LogFilesTest.aNumberedLogThatStartsBesideABusyOneLosesNoLine`, which is expected to fail.
