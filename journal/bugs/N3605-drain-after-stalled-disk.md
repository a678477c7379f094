# N3605: a node whose disk had stalled could not be drained

State: fixed

**Found by** a tester, which is a model, with `finds/stores/drain_hangs_after_a_slow_disk.py`. It came from the fix of
[N2601](N2601-kept-events-are-lost.md), and was in no release.

**Cause.** A drain waits until no lane is writing kept events. A lane that left the node with a sync outstanding never
heard of its end, and counted as writing for good.

**Fix.** A writer that stops leaves its last file to the keeper, which syncs it and then counts the writer as done.

**Test.** `KeptEventsTest.aNodeWhoseDiskHasStalledCanBeDrained`. **Cost.** None.
