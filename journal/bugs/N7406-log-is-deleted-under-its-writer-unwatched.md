# N7406: a log is deleted while the agent is down, and its writer keeps it

State: partly fixed

**Found by** a developer, which is a model, from reading while mending [N7400](N7400-log-agent-guesses-which-file-is-which.md). Another model read that a deleted folder passed for the end of its writer.

**How it showed.** The agent made a gap for its own absence. Lines that the service wrote to the deleted file after that were missing with no gap. It takes a rotation that never has the service reopen its log, or an `rm`.

**Cause.** Nothing in the folder tells this from an idle service whose log was compressed.

**Fix.** The agent asks the kernel. `DeletedFiles` searches `/proc/*/fd` once for each log that has vanished.

| The search | Then |
|---|---|
| Finds the inode, with its time of birth | The agent reads on through that descriptor, with no gap |
| Has inspected every process of the host | There is no writer. The absence is a gap, and nothing waits |
| Could not inspect them all, as in a container or as another user | Rules wait for a line in the log's successor, if a writer was seen before or if that successor is there and empty. A deleted folder no longer ends the wait |

It cannot give a false violation: a file is read on only with its mark's proof, and a wait only holds the promise.

**Test.** In `LogFilesTest`: `aLogThatIsDeletedUnderItsWriterWhileTheAgentIsDownStaysAGap`, which was expected to fail, `aDeletedLogIsReadOnThroughItsWritersDescriptor` and `aDeletedFolderDoesNotShowThatItsWriterHasEnded`.

**Cost.** One reading of every descriptor's link. If a log is compressed while an agent that cannot inspect processes is down, its host's rules wait until the service next logs a line.

**Left, with a proof.** An agent that cannot inspect the writer, and no new file at the path. Take two runs while the agent is down: in one the writer exits and its log is removed, and in the other the log is removed and the writer stays.
The folders are the same in both from then on. The file has no name, so only a descriptor, a watch or a handle leads to it. The first two ended with the agent's process, and the third needs a capability.
So the agent promises the same in both runs. If it ever goes on without a gap in the first, it loses the second's later lines. If it never does, each pod that ends during a restart stops its host's rules for good, which is worse.
`LogFilesTest.soDoesOneInWhosePlaceNoFileIsMade` is expected to fail.

| Not used | Why |
|---|---|
| Keep a hard link to each log | It needs the right to write the log, and a folder on its file system. It also keeps the disk full that the deletion was meant to free |
| A second process that keeps the descriptors | It ends with the agent's container or service, which is where processes cannot be inspected |
| Save a handle for `open_by_handle_at` | It needs a capability that containers lack by default, as they lack the host's processes |
