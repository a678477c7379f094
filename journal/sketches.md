# Sketching what lies around a pass

With the bounds of a five-minute outage, an event in the hot range now costs 210 ns where it cost 600, and one in another range 450 where it cost 700 to 1,240. **That is still 1.2 to 1.8 times calm,** so being behind
still makes more work. Rules that the sieve takes no longer get a `crowded` gap from a backlog's bounds alone. [Others can](bugs/N7902-a-backlog-makes-a-crowd.md).

## The problem

An outage widens the bounds of every event in it, by 1.25 ms for each second. A pass decoded and grouped all events within reach of its widest bound, and was charged 512 bytes for each.
To spread that cost it grew, until it was *large*: it then borrowed memory, and dropped its arrays afterwards. [The third attempt](after-a-stall.md) measured twice the calm cost after 60 s.

`microbench/run backlog` repeats it in one process: one copy of the hot account's range, with a 32nd of the other keys, and one of a range with three 16ths. Batches have a few sources' blocks of 2.5 s, as a lane's do.
At 375 ms its profile had three causes. Regrowing arrays took 14%. The hot key had over 2^18 events in a pass, which was the limit for adding them up, so it was sorted and stepped. And each event was decoded again around its neighbours.

## The design

Few events around a pass have anything to do with it. So each is *sketched* once, as its time and the hashes of its keys, in 12 to 24 bytes, and the sketch lasts for as many passes as it lies around.
A pass decodes its own stretch. It then scans the hashes, and decodes an event only for one of these reasons.

| Reason | How it is found |
|---|---|
| It is a parent's event, or is lost or late | Flagged in the sketch |
| Its key has an event in the pass, and the order of their two types can matter | A filter of the pass's keys, for each set of rival types. Two sums are no rivals, so a hot account costs nothing |
| Its key's row has a deadline near the end of the pass | A filter of those rows' keys. Before, each event ahead looked its row up |
| The engine holds its key or its parent, or the parent has an event | The same questions as before, asked of the hashes |
| The sieve has just handed its key to the engine | A second scan, for the engine's block alone |

**Why no verdict changes.** A key with no event, deadline or parent's event in the pass takes no step there, and the engine keeps nothing about it. For that key it is as if the pass had been joined to the next, and
verdicts do not depend on where passes end. For a key that does take a step, an event that is left out commutes with each of its events there, in every state, and is near no deadline. Whatever goes to the engine goes with all its events, as before.
A sketch is used again only if the stretch still has just the same batches.

**Memory follows what is decoded.** A pass takes 32 bytes for each sketched event, 192 for each decoded match, and 512 for each that it gives the engine. It borrows as it finds out. If it is refused, that family's rules stay at the cut,
by the sieve's undo. If the whole room is too small, only they go the old way, which may end in a crowd. Rules that the sieve cannot take have passes of their own once their surroundings are large.

## What it gained

Nanoseconds for an event, in one copy, at 2M events/s with 16 GiB. Each is the median of the last three of five rounds in one process. The builds ran side by side on a busy machine, where rounds differ by up to half, so the first and third rows show no difference.

| Bounds, early and late together | Hot range, before | After | Other range, before | After |
|---|---|---|---|---|
| Calm, 2 to 8 ms | 213 | 163 | 356 | 369 |
| 12 ms more | 216 | 144 | 397 | 259 |
| 75 ms more | 186 | 169 | 395 | 345 |
| 75 ms, and one source in 500 with 300 more | 578 | 200 | 628 | 370 |
| 375 ms more | 604 | 208 | 705 | 445 |
| Calm, with settled holds expiring | 156 | 120 | 256 | 276 |
| 375 ms, with them expiring | 691 | 212 | 1,237 | 465 |

With 2 GiB and bounds of 375 ms, or the outliers, the old code gave over 500 `crowded` verdicts in each range in 15 s of events. The new gives none, and as many violations as with 16 GiB.

Each change's own gain at 375 ms is from one such comparison.

| Change | Gain |
|---|---|
| Sketches, with passes of 131,000 events and no limit on a sum's count | Hot 630 to 400. **Others none:** asking the engine about each hash took 15% |
| The engine is asked about a run of hashes at once | Hot 400 to 300, others 730 to 550 |
| A pass looks past its stop by the errors of its deadlines, if many are wide, and stops short before it decodes | With rows expiring, 930 to 610. Those rows had all gone to the engine, and would have again three minutes after the outage |
| A busy key's hash is sketched once, and a pass's end is guessed, not searched for | Hot 320 to 240 |
| Passes of up to 262,000 events where the scan is long | Others 565 to 480 |
| The cache misses of keys with two events overlap | Others 505 to 465 |
| A key's deadlines are held against its own events' errors, and not the pass's widest | One event of 880 ms no longer sends every key with a short timer to the engine (`OneWideEventTest`) |

## On real nodes

Three nodes of three cores drained 45 s of 1.2M events/s, with the drift multiplied so that the bounds were a five-minute outage's. Each row is one profiled run.

| Build | Passes | Outcome |
|---|---|---|
| The first sketches | They decoded a third to two thirds of their surroundings, and gave the engine 3.5% of their matches. Those took up to 600 ns each | Judged after 86 s, with ranges cut meanwhile, and 503 suspects |
| Rivals by pairs, and [N8051](bugs/N8051-an-old-tag-loses-its-proof.md) | About 310 ns a match. They decoded 1%, and gave the engine 0.03% | Judged after 32 s, of which the lanes took 23. Every verdict was right |

The first run showed what the microbenchmark lacked. The benchmark's total has a line that audits it, and beside that line no two sums are known to commute. So every busy account was its own rival, in calm too.
Types are now paired two at a time. And its tags had lost their proofs, which is also the likely cause of the lone suspects in earlier drains. Those were needless.

In the second, a quarter of the passes' time went to passes of only some rules. Near the frontier, one deadline with a wide error stopped its rule short of the others, and the stretch was decoded again.
So a copy that is 3 s behind now stays a whole race away from its frontier. In a third run such passes had a tenth of the time. Its pace says nothing, since its load fell 10 s behind its plan, and so it failed, with no false, missing or inconclusive verdict.

**It costs latency afterwards.** While many deadlines from an outage pass, a busy shard stays short of its frontier by their error, which is up to 0.54 s after five minutes. That was not measured on real nodes.

## What failed, or was not built

| Option | Outcome |
|---|---|
| Only weighing passes by their real size, so that they grow longer | Not built. At 375 ms a pass of five times its surroundings has 3 million events, and more of its keys have two events, which cost five times as much |
| Passes of 524,000 events | The scan fell from 18% to 13%, and keys with two events and grouping took it back |
| Rivals from one table of all a family's types | It looked safer, and was the first run above |
| A Bloom filter alone | One false hit on a hot key would decode all its events, and in a small node make a crowd. After many hits, each is checked in a table |
| Keeping every sketch | Each pass adds one as long as itself, and looks at them all. Two property tests take passes that are a tiny part of the bounds, and had not ended after 35 minutes. At most 128 are kept now, and 8 if they are small |
| Asking the engine which of its keys are due, in place of asking it about each hash | Not built. It would save about 6%, and the reasoning about gaps has no such list |
| Adding up a hot key's events while they are decoded | Not built. It would save about a fifth of the hot range, which is no longer the slowest |

**Wrong guesses.** That sketching would gain much at 75 ms: with 16 GiB the old passes were long enough there. That the random tests would catch a missing reason: with the fifth left out, 50 seeds passed.

## How it is tested

`ShortPassesTest` compares verdicts with an engine that has no sieve, in passes of 50 ms under bounds of up to 300. It passed 458 further seeds. Nine faults were planted, one at a time, and it catches six:
rivals, deadlines, parents, held keys, the second scan, and a stale sketch. The other three leave out a check that no known case needs: lost events of idle keys, short timers, and a last look at a key's deadlines.
`SieveIsInvisibleTest` and `BusyTotalsTest` now also run in such passes, with a room that is often taken. `SketchesTest` counts what is sketched and decoded.

## What stands in the way

Shares of the passes in the second real run.

| Part | Share | Why |
|---|---|---|
| What calm also does | About 52% | Mostly the rows' cache misses |
| Scanning sketches | 24% | Each hash is scanned in two or three passes, by about ten loops |
| Sketching | 9% | Each event's keys are found and hashed twice |
| Keys with two events in reach | 6% | Their tags must be read |
| The engine, and undoing | 8% | |

- **Rules that the sieve does not take gain nothing.** One that stores times cost 700 ns in calm and 2,000 at 375 ms, before and after. A third of that is its notes of which stored times are badly known.
- **Without the account in `capture`,** the other range costs 830 to 1,100 ns against 330 in calm, and cost 1,300. Racing `close` events stop their rule at each whole second, and the sieve undoes the rest of its pass.
- **A hot key's race is still dear.** Each event within reach of the final audit goes to the engine, at about 3 µs, for each rule's pass that is near it.
- **A timer that is shorter than twice the bounds** sends each key with two events to the engine, since those truly race.
