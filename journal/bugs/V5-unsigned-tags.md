# V5: an unsigned tag passed for a proof about a source that never gave it

State: fixed

**Found by** a model that ran 10,000 new simulator seeds. It was behind 4 of their 9 false violations.

**Cause.** One tag from ahead lifted two sources to the same nanosecond. One of them gave that time out as an unsigned tag, which the engine takes as a proof about any event with exactly that time.

**Fix.**

- A Java emitter lifts an event by 2 to 257 ns, by a hash of the tag and its incarnation. A tag that is over 10 ms ahead still lifts by exactly 1 ns, but only while the emitter can sign its next tag, and it then does. Python and Node add the low 16 bits of their incarnation.
- Posts, sources with their own times and released emitters lift by 1 ns. The engine takes no unsigned tag as a proof about an event with an error bound that is within 257 ns after its own tag.
- That hash alone left two Java emitters at one time once in 256. So the first tag after another source's tag has lifted an emitter is signed at any rate, which moves the emitter to times of its own. Only one that is over 10 ms ahead is limited, to 1,000 of those a second.
- Past that it gives a tag that orders and proves nothing. The last two bits keep three kinds of time apart: an emitter's own, those that follow a received tag, and such tags.

**Tests.** `UnsignedTagTest`, `ProofsTest`, `BridgesTest`, `TimeTest.noTagPassesForProofAboutAnotherSourceThatTheSameTagsLifted` and `norDoesAnyOfSourcesThatCannotSign`. Two cases of `TimeTest` demanded exactly 1 ns, and now demand that range.

**Cost.** A suspect, where a client works out a lifted event's time by itself and gives that as a tag, or a released emitter gives over 15,000 tags a second. The tags in answers to posts are signed.
A suspect too, where an emitter passes on a tag from a lifted event before its first contact. Sources that answer each other within 65 µs may run up to 10 ms ahead of the clock, where it was about 1 ms.

Voiding every unsigned tag was the simpler design. It would have taken the proof from every source above 15,000 tags a second, also from those that nothing had lifted.

**Left.** What no design with these tags can know: coarse times of their own that tie, and two unrelated times that meet by chance. That chance is about the one in 65,536 that a signature has too.

For a time that a client works out, and for coarse times that tie, no design with these tags can be exact. An unsigned tag is a bare time, and the event that it came from may be in another shard or lane, so
nothing tells whose it is. Three ways were weighed:

| Way | Why not |
|---|---|
| Drop the proof by exact time | The contract's tag is "the effective time of the cause". Every hand-off that is tagged so, as Kafka records are, would be a suspect |
| Always sign | That lifts by 33 µs a tag on average, so a source that gives 30,000 a second runs ahead of the cluster until its events are refused |
| A wider hash in the lift | The same, for two sources that answer each other at once |
