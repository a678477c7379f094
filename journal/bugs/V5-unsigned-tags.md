# V5: an unsigned tag passed for a proof about a source that never gave it

State: partly fixed

**Found by** a model that ran 10,000 new simulator seeds. It was behind 4 of their 9 false violations.

**Cause.** One tag from ahead lifted two sources to the same nanosecond. One of them gave that time out as an unsigned tag, which the engine takes as a proof about any event with exactly that time.

**Fix.** A Java emitter lifts an event by 2 to 257 ns, by a hash of the tag and its incarnation. A tag that is over 10 ms ahead still lifts by exactly 1 ns, but only while the emitter can sign its next tag, and it then does. Python and Node add the low 16 bits of their incarnation.

**Tests.** `UnsignedTagTest`, `TimeTest.noTagPassesForProofAboutAnotherSourceThatTheSameTagsLifted`. Two cases of `TimeTest` demanded exactly 1 ns, and now demand that range.

**Cost.** None. **Left.** Two sources still meet once in 256 times. Posts and sources with their own times still lift by 1 ns. Dropping the proof by exact time in the engine would end both, and was not tried. `BridgesTest` has a case for it that is expected to fail.
