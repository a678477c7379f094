# L19: Python lost events while `emit` returned true

State: fixed

**Found by** models that reviewed the clients and tested them on real processes, one under a real uWSGI: 1 of 200 planted violations was reported.

**Cause.** The spool never checked which process or call owned it.

| How it showed | Fix |
|---|---|
| uWSGI forks without Python's hooks, so workers shared one spool and overwrote each other | Each call compares the process ID |
| A daemon closed the descriptors, and events went into the files that it opened next | Each `emit` checks with `fstat` that the descriptor is still its log, and that the log still exists. Nothing is closed without that check either |
| A signal handler emitted while a new file was started, and one descriptor was closed twice | A nested `emit` has a spool of its own. A queue would lose the event if the handler then exits, and a drop would be a needless gap |
| A child forked after `chdir` used another folder | The folder is resolved once, in Node too |
| A child forked on a full file system could tell nobody of its drops, and leaked a descriptor for each | It keeps its parent's source open, and marks its drops there with empty files. Failing that, and in Node, the next spool tells of them |
| Such a child could not even make an empty file, for want of inodes or descriptors, and exited | It writes a new number into its parent's `drops`, through the descriptor that it inherited. The agent makes a gap from its last promise whenever that number has changed. A first and a last moment would not do, since children would overwrite each other's |
| A NaN in any field made the line unreadable | A value that JSON lacks is written as null, in Node too |

**Tests.** `ClientFilesTest`, with a case for each, and `ClientRelayTest`'s `aChildsMarksAreAGapOfTheirTypes` and `aChildsLossWithoutAMarkIsAGapOnce`.

**Cost.** Two more system calls in Python's `emit`. The files are still version 1: the marks are new, and an older agent ignores them.

**Limit.** An emitter with no open source and no room to make one, as when it is used after `close()` on a full disk, cannot tell the cluster. `emit` and `close` return false, and `stats()` and the log say why.
