# N208: a short suspension of a Java emitter's host withdrew true violations

State: fixed

**Found by** a model that checked the promises on real processes. About one suspension of 0.5 s in five withdrew timeouts from the 50 ms before it.

**Cause.** The sender notes a jump by putting a record in the source's buffer, after it has logged a warning. Events that the application emitted in between came before that record, and moved the source's promise past the gap's start.
The gap then went back on the promise, which is late news.

**Fix.** A clock that has stopped has only ever promised too little, so such a gap now starts after the promises. The events' own bounds cover the rest. Its start is also exact, where it was rounded by up to an eighth of the suspension.

**Test.** `ErrorBoundTest.theGapOfASuspensionStartsAfterEveryPromise`. I first blamed the rounding alone, and two tests of that passed without any fix. The simulator cannot show this, since no application runs while its sender does.
The tester's script, with nine suspensions, passed once. It shows the bug in most runs, but not in all.

**Cost.** None.

## An adopter

If the process died with the record written and not yet sent, its adopter could not tell a suspension from a clock that was ahead, and went back on the promise as before.

**Fix.** The record itself says which it was, in a spare bit of spool version 3. The sender and the adopter both go by that.

**Test.** `ErrorBoundTest.anAdopterStartsThatGapAfterEveryPromiseToo`. Without the fix the gap started 0.5 s before the promise, for each death from 0.5 ms to 50 ms after the record. A first draft broke the connection too, and passed without the fix, since no promise got out.

**Left.** An emitter of an earlier release does not say which kind of jump it saw, so its gap may be a clock that was ahead, and counts from its own start. Upgrading the emitter ends that.
