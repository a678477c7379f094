# N7020: a numbered log that starts beside a busy one is taken for its copy

State: fixed

**Found by** a model that attacked the fix of [N7400](N7400-log-agent-guesses-which-file-is-which.md).

**How it showed.** With no rotation, eight logs `app.N.log` started beside a busy `app.log`. About a second of each was left out, in a gap, which gave 375 suspects.

**Cause.** `FileChanges.adopt` took a younger file with a rotated name for a copy of the log. Its lines were then passed over while their times lay among the log's.

**Fix.** Once an event of the log has been read, the new file's first event decides. It is no copy if that event is later than the promise, the log still has its mark's proof, and the log lacks the event.
The search goes back from the log's end as far as a line that is older by more than the stated delay, so it reads about a second of lines.

**What I first meant to do** was to compare first events alone, as this file had advised. That relays `tail -n 1000 app.log > app.1.log` twice.

**Test.** `LogFilesTest.aNumberedLogThatStartsBesideABusyOneLosesNoLine`, which was expected to fail. `aCopyOfALongEndOfALogRepeatsNothing` guards against the first idea.

**Cost.** An edited copy of a log's last second, under a rotated name, now counts as a log of its own, as it does under any other name.
If both files are new to the agent, the gap stays: a log that was copied and truncated unseen looks the same.
