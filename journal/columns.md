# Stepping the sieve's keys in columns

## The problem

In real nodes at 1,000,000 events/s the shards cost 2,600 ns an event for both twins, and the [prototype](sieve.md) about 830. The aim was 1,000. **It was missed:** the cost fell to 0.58 of what it was.

A profile of two real nodes was flat. Keys with one event were 43%, keys with several 13%, decoding 12%, the engine 8% and linking keys 6%. No method had over 5% by itself.

## How it was measured

The machine was shared, and had no hardware counters. Builds ran `microbench/run sieve standard 600000 ... alone` at the same moment, mostly in turns on one core, and were compared by their threads' CPU time.
Each comparison is one run, so take a few percent as unproved. State was growing. Two real nodes then ran `bench`, and their shard threads' time was read from the kernel.

| Real nodes, both twins, every verdict right | Before | After |
|---|---|---|
| Two nodes and the load on five shared cores, 400,000 events/s, 15 s after 45 s, alternately | 2,551 and 2,448 | 1,520 and 1,368 |
| Four nodes of three cores on another machine, 2,000,000 events/s from 40,000 sources, 215 million instances at 50 to 51 bytes | Fell behind | 1,550 to 1,900 |

Both rows include other changes that were made meanwhile, such as fewer splits.

## What each change gained

| Change | Gain |
|---|---|
| A pass copies its events' rows into one array, parts them by type, and decodes them into columns. Keys with one event, whose rows are in one ring and take the same lines, are stepped together: each word and operator is one loop | 1,007 to 804 ns a copy. In real nodes 2,867 to 2,139 for both |
| Sums are tallied as they lie in memory. The corners of hundreds of keys are checked at once, so it pays from two events and not from 32 | 884 to 821 |
| A block of the index is cleared just before it is filled, and not 2 MiB ahead | Growth from 64 to about 45, in a run that had the other changes too |
| A batch's columns are fetched together, and its sequence numbers are not unpacked | 894 to 876 |
| A filter in front of the engine's index, and a copy of each sum's key | 876 to 852 |
| In a family with fewer rows than readers in the pass, a reader of an unknown key is dropped before grouping | 601 to 580 |
| A pass stops short only by the errors of the deadlines that fall in it | See below. Not timed alone |
| A stretch that one window may hold is not cut in two | Not timed alone |

**One reason why real nodes cost more than the microbenchmark** showed in no profile, since it made the same methods slower. Printing each pass's times found it: 100 ms were due, and 47 ms around them were decoded and grouped too.
One badly timed stamp from the cluster's start, anywhere in the rings, held every cut 33 ms short of its horizon for minutes. The surroundings are now 25 ms at bounds of 6 and 4 ms.

Nothing that is decoded outlives its pass, so a held batch no longer takes five times its size. The price is that a pass's surroundings are decoded again.

| Other traffic, at 200,000 events/s, ns a copy | Before | After |
|---|---|---|
| `fifty_rules` | 2,080 | 1,382 |
| `lagging` | 1,335 | 897 |
| `untagged` | 1,933 | 1,537 |
| `fan_out` | 1,699 | 1,411 |
| `hold_only` | 663 | 577 |
| `bench --profile many-rules` at 100,000 events/s, both twins | 8,017 | 8,361 |

With 3,000 rules a run has only a few keys, so columns gain nothing.

## One meaning of the language

`ColumnFrame` walks the same tree as `Frame`, and calls the same arithmetic. It follows the first key's lines, and marks the keys that take others, which are tried again, or that may overflow, which are stepped alone.
So it need only be careful. An operator with no loop of its own is evaluated by a `Frame`, event by event, and so is any that is added later.

## What lost

| Option | Result |
|---|---|
| Windows of 4,096 or 10,000 events, to stay in the cache | 15% and 12% slower |
| Rebuilding the rings' index to be half full, so that growth moves an entry three times and not five | 1 to 2% faster, but up to 3.3 bytes more an instance. `RingStoreTest` then found 56.3, over the target. It is commit 14310e37 |
| The JVM's default inlining | 5% faster here, a fifth of that in the hash. In real nodes it doubled the compiler's work for a minute |
| Generated code | Not built. A column already spreads the cost of interpreting over hundreds of keys |
| Unsorted batches, which are cheaper to route | Not built. Five passes in two twins would each scan every batch |
| Deleting `PlainSteps` and `Prefetch`, as [shared rows](shared-rows.md) were | Not tried. Rules with no family take every step in the engine |

**Wrong guesses.** I counted 330 instructions for a key, and expected the first change to halve the cost. The compiled loop that copies four numbers has 25, with its bounds checks and spills, and takes 3 ns.
An event goes through about a hundred such turns. Passes were not many and small: there is one for each tick.

## What is left, and the roofline

Shares of the shard threads in real nodes at 600,000 events/s, where a copy took 717 ns.

| Part | Share | What could be had |
|---|---|---|
| Decoding, of which hashing is 5 | 19% | Each event is decoded in two shards of each twin. Only the lane could do it once |
| Finding rows | 16% | Over half is cache misses, at 16 to 20 ns each when they overlap |
| Reading, stepping and writing them | 13% | |
| Grouping by key, and reading the columns again | 11% | |
| Sums | 9% | |
| Adding to the index | 8% | Two thirds is growth. Once the state is full, expiry takes its place |
| The engine, for about 100 alerts a second | 6% | It falls as the rate grows |

Memory alone needs about 110 ns a copy. Up to a fifth of the decoding and grouping is of a pass's surroundings. I know of no one change in the shards that would gain over a tenth.

## How it is tested

`LargePassesTest` compares verdicts and digests with an engine that has no sieve, in passes of thousands of keys that differ in length, age and lines, some with equal hashes in the index.
Nine faults were planted, one at a time, and the older tests caught only four. With the new test, eight are caught. It needed a rule with a short timer before any pass was undone, and a snapshot that stays open.
The ninth removes `KeySums.mayRestartAndFallDue`, which the check of the row's old deadline nearly always makes needless.

Of 300 new simulator seeds from 161000000, 298 passed. The other two are in [N158](bugs/N158-seeds-that-were-not-traced.md).
