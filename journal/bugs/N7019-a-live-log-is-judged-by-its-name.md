# N7019: a live log was taken for a rotated one, or for another's successor, by its name

State: fixed

**Found by** a model that attacked the fix of [N7400](N7400-log-agent-guesses-which-file-is-which.md). Both cases gave false violations on real processes.

| How it showed | Cause | Fix |
|---|---|---|
| Two jobs logged to files that differ in a date. The older was quiet for five minutes. While the agent was down for 3 s it logged again, and its log was removed. There was no gap | An older date meant "rotated", and a rotated, idle file is finished, so it may vanish unwatched | The agent asks the kernel, as for a deleted file. One that a process has open for writing is not finished |
| `worker.1.log` was deleted under its writer, and the agent restarted. Its later lines were missing, with no gap | `worker.2.log` is of the same family, and passed for its successor | A successor has the file's path, or one that it was rotated from, or a date |

**Not used:** never finishing a file that a pattern names. A year of daily logs would stay open, and each that is removed while the agent is down would be a gap.

**Tests.** `LogFilesTest.aQuietLogWithAnOlderDateIsNotFinishedWhileItsWriterHasItOpen` and `anotherWorkersLogIsNotTheSuccessorOfADeletedOne`.

**Left.** The kernel tells only root and the file's owner, and knows nothing of a writer that opens the file for each line. Then the name still decides. A later job's dated log still passes for the successor of a deleted one.
