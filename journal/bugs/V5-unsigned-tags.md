# V5: an unsigned tag passed for a proof about a source that never gave it

State: partly fixed

**Found by** a model that ran 10,000 new simulator seeds. It was behind 4 of their 9 false violations.

**Cause.** One tag from ahead lifted two sources to the same nanosecond. One of them gave that time out as an unsigned tag, which the engine takes as a proof about any event with exactly that time.

**Fix.**

- A Java emitter lifts an event by 2 to 257 ns, by a hash of the tag and its incarnation. A tag that is over 10 ms ahead still lifts by exactly 1 ns, but only while the emitter can sign its next tag, and it then does. Python and Node add the low 16 bits of their incarnation.
- Posts, sources with their own times and released emitters lift by 1 ns. The engine takes no unsigned tag as a proof about an event with an error bound that is exactly 1 ns after its own tag.

**Tests.** `UnsignedTagTest`, `ProofsTest`, `BridgesTest`, `TimeTest.noTagPassesForProofAboutAnotherSourceThatTheSameTagsLifted`. Two cases of `TimeTest` demanded exactly 1 ns, and now demand that range.

**Cost.** A suspect, where a client works out a lifted event's time by itself and gives that as a tag, or a released emitter gives over 15,000 tags a second. The tags in answers to posts are signed.

**Left.** Two events can still have one time: once in 256 times where a tag lifts two Java emitters, where coarse times of their own tie, and
where an event ties with a lifted one of an earlier block. `ProofsTest` has the known bug. For the first to do harm, the giver must also be
unable to sign. It is past 15,000 tags a second, or past 100 a second while a tag from the future has it ahead of its clock.

For a time that a client works out, and for coarse times that tie, no design with these tags can be exact. An unsigned tag is a bare time, and the event that it came from may be in another shard or lane, so
nothing tells whose it is. Three ways were weighed:

| Way | Why not |
|---|---|
| Drop the proof by exact time | The contract's tag is "the effective time of the cause". Every hand-off that is tagged so, as Kafka records are, would be a suspect |
| Always sign | That lifts by 33 µs a tag on average, so a source that gives 30,000 a second runs ahead of the cluster until its events are refused |
| A wider hash in the lift | The same, for two sources that answer each other at once |

The first case can be fixed, as a model that reviewed this showed: an emitter that cannot sign knows it, and could give a tag that orders and proves nothing.
That has not been built. Such a tag must be no event's time, so lifts and these tags would need times of different parity. It would make suspects of
hand-offs at those rates, and the simulator's oracle, which takes every emitter's tag for a proof, would have to change with it.
