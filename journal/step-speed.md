# Making a step cheap

## The problem

The first profile of a whole cluster had 42% of its CPU in the engine. An event of the standard workload takes four or
five steps and half a timer, in each of two copies.

The machine was shared and its speed varied by half from minute to minute. So we loaded the variants into one JVM and
alternated them every few blocks, on 2.3 million instances with a hot account. Ratios repeat to about 3%. The times
themselves, around 1 µs an event, are those of a busy machine.

## What the machine allows

A dependent load cost 120 ns in a 4 MB table, and 230 ns in 1 GB. Independent loads cost 10 ns. So only the core's own
cache could be counted on, and any miss that is not overlapped costs as much as a whole step.

## What we tried

| Change | Time, against the first version | Kept |
|---|---|---|
| First version: fetch index slots, then rows | 1.00 | |
| Fetch the page table, the next line of a probe and list neighbours too | 0.92 | yes |
| Two-choice buckets, routes planned once, short keys as three words, timers in batches | 0.69 | yes |
| Cheaper rebuilds, and filling holes | 0.63 | yes |

| Change | Time, against the version of the day | Kept |
|---|---|---|
| No fetching ahead at all | 1.90 | no |
| Fetching for 16, 32 or 128 events instead of 64 | 1.09, 0.98, 0.98 | no |
| Reading the index's list of blocks in a loop of its own | 1.02 | no |
| `sun.misc.Unsafe` instead of memory segments | 0.92 | no: it is about to be removed from Java |

**Wrong guess: that it was all cache misses.** With only 5,000 instances an event still cost two thirds as much. The
profile was flat, which pointed at mispredicted branches and at generality. Linear probing
(`step-speed/LinearProbingIndex.java`) ran about 16 loops of random length for each event. Buckets with one-byte tags
have none. We changed several things in that step, and did not measure the index alone.

We first sketched buckets that overflow into the next one. Under steady churn entries never move back, and by Erlang's
loss formula an eighth of them would sit in the wrong bucket. Two choices avoid that, for a second cache line.

**Sharing a look-up between rules with the same key** was not built. Keys are hashed once for all rules. Fetching
buckets is 12% of an event, and sharing would save about a third of those fetches, so at most 4%. It would also tie
together tables that now grow, drain and are dropped separately.

## Many rules

We believed that cost followed the rules matched, because the number of steps did. With 3,000 rules an event cost eight
times as much. A step passes through about 40 small objects of its rule, and none of them was in the cache.

| 3,000 rules | ns an event |
|---|---|
| Events in order | 7,856 |
| Each block taken rule by rule, 4,096 events a block | 3,984 |
| and touching the rule's objects ahead, by hand | 3,537 |
| and touching all of them, from a list made by reflection | 3,163 |
| Rule by rule, 32,768 events a block | 1,648 |
| Five rules, for comparison | 830 to 990 |

Taking blocks rule by rule costs five rules nothing, so it is the only way now. Touching objects ahead spread through
seven classes for a tenth, and was dropped. What remains is about 3.5 µs for each rule in each block, so with many rules
a node wants few shards and long turns.
