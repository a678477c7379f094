# N9112: a small node ran out of heap when it took over a lost node's work in a backlog

State: open

**Found by** [the last record check](../record-check-for-0.5.0.md), at `01c4eccf`, in one run. The same scenario had passed on another seed at `118eb36e`.

**How it showed.** Nodes had 1 GiB and one core, and checking was 30 s behind. A fourth node joined, and another was killed as it drained. The controller's leader was given that node's shard and a copy of a log.
Fifteen seconds later it warned that 294 MiB of its heap were in use, and then ended with an `OutOfMemoryError`. No client flooded it. The other two nodes went on, and no verdict was false or lost.

**Cause.** Not traced, since there is no dump of the heap. It fits [N7804](N7804-the-heaps-bounds-do-not-add-up.md), whose gauge shrinks no queue of a backlog. That a fix since `118eb36e` made it likelier is not ruled out.

**No fix was tried,** for want of time.

**Test.** None of its own. `HeapBoundsTest` is that of N7804.
