# N1040: a reading that the same stall had held up counted as a retry

State: fixed

**Found by** the simulator: seed 150000104, one of 400.

**How it showed.** Two events 211 ms apart raced, and a true violation was a suspect. They were emitted in a partition of 2 s, and got bounds of 403 and 185 ms.

**Cause.** An emitter uses a loose reading of the clock only after it has tried for a better one. Three questions had waited in the partition, and were answered together. The last of them counted as the retry of the
one before, so the events were sealed with its 374 ms. A reading good to 1 ms came a millisecond later.

**Fix.** A retry counts only if it was asked after the loose answer came (`ClockHistory.confirm`). That delays such events by one round trip.

**Tests.** `SlowReadingsTest.aQuestionThatWaitedInTheSamePartitionIsNoRetry`, and the seed.
