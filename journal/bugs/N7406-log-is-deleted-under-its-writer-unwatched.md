# N7406: a log is deleted while the agent is down, and its writer keeps it

State: open

**Found by** a developer, which is a model, from reading while mending [N7400](N7400-log-agent-guesses-which-file-is-which.md).

**How it shows.** The agent makes a gap for its own absence. Lines that the service writes to the deleted file after that are missing with no gap. It takes a rotation that never has the service reopen its log,
and so loses those lines for everyone.

**Cause.** If the agent sees the deletion, it knows that a writer is left, and after a restart rules wait until the new file is written. If it does not, nothing in the folder tells this from an idle service whose log was compressed.

| Weighed | Why not yet |
|---|---|
| Wait whenever a log has vanished and its successor is empty | Every quiet service would hold its host's rules after such an outage |
| Search `/proc/*/fd` for the inode, and read on | Exact, but only for an agent that may inspect the service: not in its own container, nor as another user. It has not been built |

**Test.** `LogFilesTest#aLogThatIsDeletedUnderItsWriterWhileTheAgentIsDownStaysAGap`, which is expected to fail.
