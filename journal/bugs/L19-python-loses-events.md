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
| A NaN in any field made the line unreadable | A value that JSON lacks is written as null, in Node too |

**Tests.** `ClientFilesTest`, with a case for each, and `ClientRelayTest.aChildsMarksAreAGapOfTheirTypes`.

**Cost.** Two more system calls in Python's `emit`. The files are still version 1: the marks are new, and an older agent ignores them.

**Left.** A child on a full disk that has no room even for an empty file, and exits before there is, leaves no gap.
