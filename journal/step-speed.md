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

## A second pass

The aim was a third of the time. We reached about two thirds.

### Why a node was slower than the microbenchmark

On cores of its own it hardly was. With `bench --rate 500000 --sources 1000`, a twin spent 1,050 ns an event in the engine,
not the 2 µs that we had seen with the load on the same cores. `step-speed/EventFeeder.java`, which feeds four engines in
turns, took 850 ns and had the same profile. The difference was snapshots and their copies (75 ns), page faults on fresh
huge pages (about 4 ms each on this virtual machine), and page tables and holes that go cold between turns. Digests and
the census did not show. The engines' share of a node was 52%.

### Wrong guesses

- **That G1's barrier was the gap.** Storing a reference in an old object runs a fence, and a step did that about eight
  times. G1 against Serial was 850 against 820 ns. It did matter in ordering.
- **That memory segments' checks were the cost.** Masking addresses so that the checks fold gave 2%, and the JDK's own
  `Unsafe` 4 to 5%, both before and after the rewrite.
- **That a miss could hide behind other work.** Touching a bucket in the loop that computes its address made the buckets
  four times dearer, 31% of an event. Only a loop that does nothing else keeps enough misses under way.
- **That two lines in one page cost less than two apart.** `step-speed/Lines.java`: in 1 GB one line costs 7.1 ns, and two
  13.6 to 14.0 wherever they lie. The core's bandwidth is the limit, so only the number of lines counts.
- **That we could estimate instructions from the source.** We were low by a factor of two or three every time. There are no
  hardware counters here, so we single-stepped the thread (`step-speed/count-instructions.c`). After the first round of
  changes an event still took 8,100 instructions, at over 3 a cycle. Most of them follow references, check bounds and
  spill registers. The engine was never mainly waiting on memory.

### What we changed

Each figure is against the old engine running beside it, on 11 million instances.

| Change | Time |
|---|---|
| Decode and hash each event once, into two flat arrays; keep the row that fetching found; move a row as bytes; end silent timers in runs | 0.79 to 0.85 |
| Keep the index slot too, trust a miss unless the key was added since, and check cuts once for each rule | 0.76 to 0.80 |
| `PlainSteps`: write straight to the row when a step reports nothing | 0.65 to 0.69 |

`PlainSteps` says a second time what a step does, which we had tried to avoid. The general stepper passes each step through
a row, a binding and a frame, and tightening that had stopped paying. The property tests compare both with the interpreter.

A hint must not outlive its page. The page table has a bit for that, which freeing clears. At first the fetch for a parent's
children set the bit too, so a page that was freed and reused within one run of steps could be taken for the old one. The
120 seeds of the build passed, and 600 found a hang.

| Smaller changes | Result | Kept |
|---|---|---|
| Fetching for 48, 96 or 192 steps at a time | 802, 786, 752 ns | 192 |
| Taking a block in parts of 24, 64 or 192 KiB | No difference in the harness. It spares a node writing 780 KB of cold scratch for each block | 64 |
| Fetching holes 32 at a time | Cold holes were 4.9% of a node's engine time, and nothing in the harness, whose traffic has no bursts | yes |
| Keeping some freed huge pages for the next snapshot | Not measured alone | yes |
| Rebuilding the index slot by slot, not bucket by bucket | 626 and 631 ns | yes, for nothing |
| 3,000 rules: touching events ahead; then plans and tables; then shelves and lines (`step-speed/deep-touch.patch`) | 1,682; 1,577; 1,551 ns, from 2,112 | the first two |
| Plain steps for changing rows that are in lists of children, with such a rule added | 728 against 737 ns | no |
| `-XX:-UseFPUForSpilling`, or the JVM's usual limits on inlining in place of a node's | No difference | no |

Other traffic, in ns an event between seconds 20 and 70, old beside new. Single runs on a busy machine.

| Traffic | Old | New |
|---|---|---|
| Long keys that are not ASCII | 1,264 and 1,387 | 854 and 1,078 |
| Captures that name only the hold | 737 | 616 |
| A text variable as well | 1,159 | 781 |
| Three levels, with frequent parent events | 545 | 457 |
| 3,000 rules | 2,112 | 1,577 |
| One slice | 124 | 64 |
| 500,000 children: a flip with churn; stepping each; failing each (which also has cheaper verdicts) | 20 µs; 84 ms; 282 ms | 20 µs; 82 ms; 170 ms |
| Their first move, in a JVM that has compiled none of it | 0.26 ms | 0.37 ms |

In a real node, before the last two changes to fetching, a twin's time fell from 1,050 to 770 ns an event.

### The budget

ns for an event of the standard workload, which takes 4.5 steps and reaches 1.96 engines. From profiles of the harness on a
busy machine, scaled to 850 and 570 in all. A floor is 7 ns for each cache line that must be fetched, or our guess at code
with no generality.

| Part | Before | Now | Floor |
|---|---|---|---|
| Decode, hash and match | 100 | 87 | 35 |
| Wait for index buckets, 8 lines | 82 | 74 | 56, or 35 with one line a look-up |
| Wait for rows, neighbours and the page table | 105 | 85 | 50 |
| Work out what to fetch | 95 | 63 | 25 |
| Steps | 400 | 205 | 80 |
| Timers | 40 | 33 | 12 |
| Growing indexes, while state fills | 22 | 18 | 8 |
| Snapshots, in a node | 75 | 35 | 15 |

The floors add up to a third of the old time, so the aim needed all of them at once.

### Not built

| Idea | Our estimate | Why not |
|---|---|---|
| Bytecode for each rule | A quarter of what is left | Expressions are 2%. The rest is code that the generated class would have to contain, and the compiler already takes a fifth of a node's first minute |
| One row for rules with the same key | 15% | Their timers differ, so the row would need a place in two queues |
| One line for each look-up, with a count of overflows in the bucket | 5% | A fifth of look-ups would need a second round |
| No lists of children until a parent's event comes | Up to 14% | Closes come 20 times a second, and scanning for them costs what the lists do. A column of parents' tags would be cheap to scan, but large and frequent parents still need today's structures |
| Changing state in place | 2% | The move is a copy of 48 bytes that are in the cache, and it is what keeps timers sorted |
