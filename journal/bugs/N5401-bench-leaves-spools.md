# N5401: a benchmark that was cut off left its spools in shared memory

State: fixed

**Found by** runs that were stopped for being behind.

**How it showed.** Each source that had not closed within 5 s left a spool of up to 32 MiB. No emitter adopts the spools of a cluster that is gone, so they stayed until a reboot.

**Cause.** The load used the host's folder for spools, and tidied up only those that were empty, in a shutdown hook.

**Fix.** Each load process has a folder of its own (`ScratchSpools`). A small shell process, in a process group of its own, removes it when the load's end closes a pipe. That covers `kill -9` too, which no hook can.
Unlinking each spool as soon as it is mapped was rejected: an emitter then no longer reserves its pages, so the load would not measure the real one.

**Test.** `BenchTest.benchThatIsKilledLeavesNoSpools`, which failed without the fix.

**Cost.** After a kill, no later emitter closes the run's sources. On a cluster that goes on running, they are silent until `sources retire`. They declare only the benchmark's types.

**Left.** A kill of every process at once, as of a whole container, takes the remover too.
