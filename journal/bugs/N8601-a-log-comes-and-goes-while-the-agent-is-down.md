# N8601: a log that came and went while the agent was down left no gap

State: partly fixed

**Found by** a model that compiled the known faults. The manual had it as a statement of the operator's.

**How it showed.** A container started, logged and was removed during a restart of the agent. Its events were missing with no gap.

**Cause.** The agent compared only files. But the folder's time of modification had moved.

**Fix.** `FolderStamp` saves each searched folder's time, and a hash of its entries. After a restart or a pause, a new time with the same entries is a gap. That only adds gaps, so it makes no violation false.

**Test.** `LogFilesTest.aLogThatComesAndGoesWhileTheAgentIsDownIsAGap`.

**Cost.** One `stat` for each folder in each listing. Any temporary file in such a folder, while the agent is down, is a gap too.

**Left.** If the folder also had a change that stays, that explains its time, and the two runs leave the same folder. A gap for every change would make one of each rotation by renaming.
While the agent runs, a file that lasts under 100 ms is not told from an editor's temporary one. So the manual's statement stays, as a limit.
