# V5: an unsigned tag passed for a proof about a source that never gave it

State: fixed

[W24](W24-a-time-passed-for-a-proof.md) ended it, and removed the mechanisms below.

**Found by** a model that ran 10,000 new simulator seeds. It was behind 4 of their 9 false violations.

**Cause.** One tag from ahead lifted two sources to the same nanosecond. One of them gave that time out as an unsigned tag, which the engine takes as a proof about any event with exactly that time.

**Fix.**

- A Java emitter lifts an event by 2 to 257 ns, by a hash of the tag and its incarnation. A tag that is over 10 ms ahead still lifts by exactly 1 ns, but only while the emitter can sign its next tag, and it then does. Python and Node add the low 16 bits of their incarnation.
- Posts, sources with their own times and released emitters lift by 1 ns. The engine takes no unsigned tag as a proof about an event with an error bound that is exactly 1 ns after its own tag.

**Tests.** `UnsignedTagTest`, `ProofsTest`, `BridgesTest`, `TimeTest.noTagPassesForProofAboutAnotherSourceThatTheSameTagsLifted`. Two cases of `TimeTest` demanded exactly 1 ns, and now demand that range.

**Cost.** A suspect, where a client works out a lifted event's time by itself and gives that as a tag, or a released emitter gives over 15,000 tags a second. The tags in answers to posts are signed.

**What that left.** Two events can still have one time: once in 256 times where a tag lifts two Java emitters, where coarse times of their own tie, and
where an event ties with a lifted one of an earlier block. For the first to do harm, the giver must also be
unable to sign. It is past 15,000 tags a second, or past 100 a second while a tag from the future has it ahead of its clock.

For a time that a client works out, and for coarse times that tie, no design with these tags can be exact. An unsigned tag is a bare time, and the event that it came from may be in another shard or lane, so
nothing tells whose it is. Three ways were weighed:

| Way | Why not |
|---|---|
| Drop the proof by exact time | A tag is defined as "the effective time of the cause". Every hand-off that is tagged so, as Kafka records are, would be a suspect |
| Always sign | That lifts by 33 µs a tag on average, so a source that gives 30,000 a second runs ahead of the cluster until its events are refused |
| A wider hash in the lift | The same, for two sources that answer each other at once |

## An attempt at the first case, which was undone

A model that reviewed this proposed that an emitter that cannot sign should give a tag that orders and proves nothing. I built that, in three parts:

- The engine took no unsigned tag as a proof about an event within 257 ns after its own tag.
- The first tag after a lift was signed at any rate, up to 10 ms ahead of the clock, and 1,000 times a second beyond that.
- Past that, the tag was a time that no event has. The last two bits told the kinds apart.

It passed `ProofsTest` and 1,800 simulator seeds, whose sources never tag that fast. On real processes it was far worse than the bug: see [N291](N291-fast-hand-offs-run-ahead.md).
Above some 15,000 tags a second a source cannot sign, so its tags either prove by their exact time, or prove nothing. The second breaks the promise that tagged hand-offs are conclusive, with no fault and at once.
The first goes wrong once in 256 ties. A tag with room for its source's name would end both, but a tag was defined as a time.

## Seen again

Seed 97004638 has the first case: one tag lifted two sources' events to neighbouring times, and a false timeout followed. It is in `seeds.csv`.

`faultcheck/run all` once had two false violations for one of its hand-offs, whose tag it works out from the clock. Such a time passes for a given source's signature once in 65,536, and that run had some 15,000 of them.
That is the likely cause, but the history does not keep the incarnation that would prove it.
