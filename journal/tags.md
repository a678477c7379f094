# What a tag carries

## The problem

A tag was one time. It proved an order if it equalled an event's time, or if its low 16 bits were a hash of that event's source. Both can be true by chance.
[V5](bugs/V5-unsigned-tags.md) was behind 4 of 9 false violations in 10,000 simulator seeds, and after three narrowings it came back, in a seed and probably in the fault check.
With times in milliseconds it needs no luck at all: two sources tie, and a tag from one proves an order about the other.

Signing had a cost too. It moved a source ahead by 33 µs a tag, so past 15,000 tags a second an emitter gave up and used the bare time.

## Options

Only the last was built. The first is [N291](bugs/N291-fast-hand-offs-run-ahead.md), and the others were rejected on paper.

| Option | Why not, or why |
|---|---|
| Only signed times prove | At 50,000 hand-offs a second, half of the true violations became suspects |
| One more bit, for "an emitter gave this" | It stops worked-out times. A third source's tag still passes once in 65,536, and two lifted emitters still tie once in 256 |
| Pack a coarser time and a hash into 64 bits | A queued message needs the whole date, or an old tag comes round as a future one. That leaves 11 to 16 bits |
| A time and 64 bits for its giver, as an object in Java | Exact, but every `long tag = emitter.tag()` stops compiling, and each tag allocates |
| **The same, with Java's `long` standing for both** | Exact in text, spools, logs and the engine. Applications compile as they are |

A time that a client works out can still prove an order, as `TIME@SOURCE`. The giver is then a hash of the name, and it proves only events with exactly that time, since two processes may share a name.

## Java's number

`RecentTags` is a table of 32,768 slots in each process, about 0.8 MB. A tag's number is its time rounded up by a few nanoseconds, to one that no other recent tag has and that is no whole microsecond.
A number that has left the table is a bare time, so the worst outcome is a suspect. The text never expires, and `tagAsText` and `after(text)` do not use the table.

- **The first table let a slot's numbers only grow**, so that none could ever be reused. Eight of the emitter's tests failed at once, because they all start at one fake time. A bridge that is a second behind a busy emitter in the
  same process would have lost every proof in the same way. Lines are now filled in turn.
- **So a number can be reused.** It must be kept past its life, and another source's tag within 8 ns of it must arrive thousands of tags later. For a stamped event the proof is true even then, since its process had
  that other tag before it emitted. For an event with its own time it is not, which is why the documentation says to use a number at once.
- **The simulator passes text**, since its seeds share a process and must not depend on each other. The benchmark keeps text for its planted stories, and for the 5% of holds that are settled within a second.

## What went, and what it costs

Signing went from three languages and the lane, with its rate limits, the hashed lifts and the engine's case for shared times. A tag now lifts its bearer by 1 ns.

A tag's text has 36 digits in place of 20. One under a second old takes 8 more bytes in the spool, the frame and the batch. A bare time is no longer sent at all. The time that `tag()` takes was not measured again.

Emitters of earlier releases give bare times, and read a new tag as a damaged one. Their close hand-offs are races until both sides are upgraded.
