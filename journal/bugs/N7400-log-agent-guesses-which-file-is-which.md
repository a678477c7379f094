# N7400: log lines are skipped or read twice, with no gap

State: fixed

**Found by** three testers, which are models, on real processes of a32f0e7a.

**How it showed.** As false violations. One tester had about 950 in two minutes under load.

| Trigger | What happened |
|---|---|
| Lines that end in the same 256 bytes, or files that start with zeros | One file was taken for a copy of another, and skipped |
| A log is trimmed, or edited with `sed -i` | Its newest lines counted twice |
| A file is empty, unreadable, moved or deleted when the agent stops | It had no mark, or one that said it was finished |
| The cluster is down | Nothing was listed, so a container came and went unseen. A new agent took the files' ends only afterwards |
| An inode is used again | The agent followed a file that no pattern names, or made needless gaps |
| A link dangles for a moment, or an archive is unpacked | A whole file was read again, as late events |
| A container's line is cut by a rotation | It was a gap for all types |

**Cause.** Files were told apart by an inode and 256 bytes, only files with lines had marks, and one thread both listed and waited.

**Fix.** The agent passes over bytes only on proof, and leaves what may be a repeat in a gap. [The design](../log-files.md#telling-files-apart) has the options, and what failed.

**Test.** `LogFaultsPropertyTest`, with the real logrotate, and `LogFilesTest`, `LogRightsTest` and `UnendedLinesTest`.

**Cost.** Two descriptors for each open file, and up to six small reads for each chunk. The marks have a new format. Those of 0.4.0 are read, but an agent of 0.4.0 takes the
new ones for none, which is a gap. A copy of a busy log under a name that is no rotation is a gap of a moment, since two writers may log the same lines.

**Left.** [N7406](N7406-log-is-deleted-under-its-writer-unwatched.md), and the two statements of the manual that no trace can check.
