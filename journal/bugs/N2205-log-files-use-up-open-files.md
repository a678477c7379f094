# N2205: log files used up a node's open files, and it stopped

State: fixed

**Found by** a tester, which is a model, with `finds/durability/log_files_use_up_open_files.py`.

**How it showed.** Nodes had the 2,500 open files that the manual asks for, and a stated delay kept lanes untrimmed. After two minutes two nodes stopped with "Too many open files".

**Cause.** Each file of a log held two descriptors until it had been idle for 30 s, and a scrub reads all of them in a moment. Nothing bounded their number, and the error counted as a failed disk.

**Fix.** The bound is in `FileDisk`, so it holds for every actor's files and not for logs alone. At most 1/32 of the limit, and 256 files, hold descriptors. The idlest gives its own up, after a sync if it has unsynced writes, and opens again at its next use. A file whose name is deleted or replaced keeps its descriptor until it is closed. The second descriptor is opened only for a large write. RocksDB gets 1/16 of the limit in place of 500. A step that still finds no descriptor waits, as it does for a full disk.

**Test.** `FileDiskTest.manyOpenFilesHoldFewDescriptorsAndKeepTheirContent`, and `FileOperationsTest` for the wait.

**Cost.** Each operation on a file takes a lock. A node that writes to more files than the bound syncs more often. Not timed.
