# N9111: posts get 429 after an outage, long before the backlog is full

State: open

**Found by** a tester, which is a model, in [the record check](../record-check-for-0.5.0.md). It showed in two of three runs with a backlog and random faults. Release 0.4.0 has the same code.

**How it shows.** After 55 s of outages, posts got 429 for 4 s, with checking 75 s behind and 4 GB free. Nothing was lost, and the verdicts were right. The promise was that lanes push back only at ten minutes, on low disks, or with no memory.

**Cause,** by reading. After an outage a lane lets in the events that emitters have kept at three times the clock's pace, by a horizon (`Admission.shardsHorizonNs`). A new post lies beyond that horizon.

**No fix was tried,** for want of time. The manual now says that this happens, which is no fix. Posts could pass the horizon up to some size, but shards would then hold them in memory until the emitters had caught up.

**Test.** `AdmissionTest.aNewPostIsLetInMeanwhile` shows the horizon, and is expected to fail.
