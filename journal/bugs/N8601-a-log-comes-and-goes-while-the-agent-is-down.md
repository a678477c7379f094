# N8601: a log that came and went while the agent was down left no gap

State: partly fixed

**Found by** a model that compiled the known faults. The manual had it as a statement of the operator's.

**How it showed.** A container started, logged and was removed during a restart of the agent. Its events were missing with no gap.

**Cause.** The agent compared only files. But the folder's time of modification had moved.

**Fix.** `FolderStamp` saves each searched folder's time, and a hash of the logs in it. After a restart or a pause, a new time with the same logs is a gap. That only adds gaps, so it makes no violation false.

The first fix hashed all entries, so any change that stayed hid the visit, such as the next container's folder. Now only a change to the logs themselves excuses a new time.
Containers come and go in a folder that has no logs, so there every change is a gap. The exception is the removal of a folder that had logs, which is a gap itself unless all of those were finished or can be read on.
That at first made a gap when a link's target was rotated beside the link, as another model found. The target's names now count as logs too. A link that is moved to a file in another folder is still a gap.

**Test.** `LogFilesTest.aLogThatComesAndGoesWhileTheAgentIsDownIsAGap`, and in `UnseenLogsTest`, `aContainerThatComesAndGoesIsAGapWhateverElseChanges` and `soIsALogBesideOthers`.

**Cost.** One `stat` for each folder in each listing. A container that starts while the agent is down, or any other file that is made or removed in such a folder, makes that absence a gap.
So does a file that is replaced there, as Docker may do with a container's state. Only the agent's own folder is left out.

**Left, with a proof.** Take two runs while the agent is down. In one, `app.log` is rotated by renaming. In the other, `job.log` is first written and removed beside it.
The rotation sets the folder's times in both. Linux keeps no count of a folder's changes that a program may read, and ext4 gives the freed inode to the next file, so the two leave the same names, inodes, times and bytes.
An agent that makes no gap in the first makes none in the second. A gap in both would make one of every rotation during a restart. `UnseenLogsTest.evenIfOneOfThoseIsRotated` is expected to fail.

A visit after the last lasting change could show as a folder that is newer than all its entries. That was not built: a rotation may end with a removal too, and a file's birth and its folder's time differ by however long the file system stalls.
While the agent runs, a file that lasts under 100 ms is not told from an editor's temporary one.
