# N56: a bridge's second source stalled rules

State: fixed

**Found by** a model that tested the fix of L28 on real processes.

**Cause.** The source that reports an undeclared event had own times, and got only the promises that the application made. A busy bridge need make none.

**Fix.** Such a source closes after a second, and the next stray opens another. **Test.** `StrayEventsTest`. **Cost.** A stray delays its rules by that second.
