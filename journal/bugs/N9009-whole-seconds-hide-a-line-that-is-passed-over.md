# N9009: with whole seconds, a line that was passed over after a truncation had no gap

State: fixed

**Found by** a tester, which is a model, by reading.

**Cause.** A line that may be a repeat is left out, and is a gap only if it is later than the promise. With `--whole-seconds` it may have happened a second after its time, and so after a promise that its time is before.

**Fix.** `FollowedFiles` gives `RepeatedLines` a promise that is a second earlier. That only adds gaps.

**Test.** `UnseenLogsTest.aLineOfTheSameWholeSecondAsATruncatedOneIsInAGap`.
