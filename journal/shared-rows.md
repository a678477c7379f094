# Rules that share a row

This mechanism has been deleted. An engine behind [the sieve](sieve.md) made no guests, and now every engine is. The rings share rows among more rules. Snapshots always wrote guests as ordinary rows, so no format changed.

## The problem

The engine was half of a node's CPU. A prototype with fixed-width rows in rings took 438 ns an event where the engine took 953,
284 when rules with one key shared a row, and 146 when the rule per account and hold lived in that row too. It had no doubt, no
digests, no cold rows, no index growth, and one frontier for all rules. The question was how much of that a whole engine can have.

## How it was measured

The machine was shared, and one build's time varied by half from minute to minute. So the builds were loaded into one JVM, given
the same events from `microbench`, and alternated every 49 blocks. Each figure is the range of four such rounds, first round included.
Times are comparable only within a line. All builds ended with the same digests and the same number of verdicts.

`Traffic.WHOLE` is new: 250,000 events/s, 5 million accounts and 30 million instances, routed to four engines through inboxes, with
error bounds of 10 ms. Its first profile, in ns an event:

| Part | ns |
|---|---|
| Fetching buckets, page table, rows and neighbours ahead | 426 |
| Steps, 4.4 an event | 347 |
| Decoding, hashing and matching | 137 |
| Timers | 125 |
| Races, of which 97 is the scan of due rows | 394 |
| Ordering | 147 |

Three more measurements decided the order of work.

- With only 47,000 instances the engine still took 600 ns, against 800 to 970 with 11 million. Most of the cost is not the size of the state.
- A cache line cost 14 to 20 ns with its miss overlapped, whether or not it was next to one just read. Three loads from one missing
  line cost as much as two lines.
- Leaving out the rule that checks a capture's amount took the engine from 800-970 ns to 670-820. One table's step costs about
  170 ns, spread over a dozen places, none of which is large. So doing fewer of them should pay more than doing each faster.

## How a rule joins and leaves a row

Rules have their own frontiers, versions and doubts, and a storm can interrupt one and not another.

| Option | Trouble |
|---|---|
| Compile the rules to one product machine | When their cuts differ the product has no state, so every row must be split, and joined again later. Fifty rules have no small product |
| A slot for each rule in one row, with its own state, evidence and deadline | Saves a key and an index entry, but not the 30 bytes of evidence. A page is a timer queue, and a row with several deadlines belongs in several |
| Share only the index | Saves a bucket, and no row, timer or step |
| **A guest in a host's row, as a way of storing an instance** | Helps only instances that are opened together and not changed afterwards |

We chose the last. An instance *joins* at the event that opens both, if both rules take that event in one call and the guest has no
doubt. Its keys and evidence are then the host's, its state and deadline follow from those, and it adds a bit and its variables. It
*leaves* by ending, or by being copied to a row of its own. The copy is the same instance at the same cut, so it is right at any
moment, and is the one answer to different frontiers, doubt, edits, interruptions, failures and timers. Nothing is ever split in bulk
but for a host that is removed, and that goes in turns. Snapshots write guests as ordinary rows, so no format changed.

The host's step takes the guest's too, ahead of the guest's other events. That is safe for different keys only, so a filter of hashes
holds back every later event of a key that has one left over. A guest that is interrupted drops the taken events from what it postpones.

`SharedRowsTest` compares an engine that is given rules in random groups, with edits, gaps and interruptions, against one that is
given them one at a time and so shares nothing. Without the filter 189 of its 245 cases fail, and without dropping the taken events 12 do.

## Results

"Before" is the build just before these changes. "Small" keeps settled holds for 25 s, and has about 4 million instances.

| Traffic | Before, ns | After, ns | Ratio by round | Bytes an instance |
|---|---|---|---|---|
| `WHOLE` | 1923-1989 | 1499-1609 | 0.78-0.83 | 65.1, then 61.0 |
| `STANDARD` | 1220-1369 | 882-1279 | 0.72-0.95 | 63.5, then 61.8 |
| `FIFTY_RULES` | 8281-11133 | 4097-5682 | 0.46-0.53 | 70.2, then 15.8 |
| `THREE_LEVELS` | 864-1021 | 767-902 | 0.88-0.96 | 126.5, then 123.8 |
| `MANY_RULES`, small | 4238-4437 | 3763-4587 | 0.87-1.03 | 79.1, then 70.6 |
| `ONE_SLICE` | 115-131 | 119-144 | 0.98-1.10 | |
| `LONG_KEYS`, small | 1469-1808 | 1178-1401 | 0.76-0.81 | 239.9, then 198.6 |
| `TEXTS`, small | 1123-1440 | 901-1195 | 0.80-0.86 | 73.5, then 62.6 |
| `HOLD_ONLY`, small | 1209-1328 | 965-1092 | 0.78-0.84 | 74.6, then 64.1 |

Restoring a row took 310-623 ns before and 303-639 after. `FanOut` over 500,000 children showed no difference beyond its noise, which
was large: stepping each child took 109 ms before and 129 after, in three shots each. Rows on disk were not timed.

`WHOLE` took 2175-2355 ns before the search for races was made cheaper too, so the two changes together leave 0.66 to 0.74.

| Change | Time, against the build before it | Kept |
|---|---|---|
| A look-up reads one bucket, not two. Steps look again, in place of checking a hint. Expiry counts a page's rows out at once | 0.89-1.01, small | Yes: it removed the hints |
| An index of 8 MiB or more is made of whole slabs | 0.98-1.03 small, and 0.83-1.06 at 11 million | Yes |
| Shared rows | 0.84-0.98, small | Yes |
| Fetching for 72 or 32 steps, not 192 | 0.97-1.06 and 1.05-1.10 | No |
| Not fetching the neighbours in a parent's list, since they are only written | 1.06-1.12 | No |
| Real prefetch instructions, through a native stub, between pieces of other work | A line still cost 11 to 17 ns, against 16 for a plain load | No |

## Wrong guesses

We expected one bucket in place of two to save a tenth. It saved a few percent. Probably the tenth or so of entries that are displaced give
back in mispredicted branches what the others save, but the machine has no counters to show it. We also expected a prefetch
instruction to hide misses behind steps, and it hid almost nothing.

The first version fetched a row through an emptied slot that still held its hash, and crashed in 21 of 34 simulations. The benchmarks
never showed it, since they hardly ever look up a key that has ended.

## What is left

This is a fifth less, where the aim was several times less, and 61 bytes where the aim was 56. Rings were not built. What the
prototype still has over the engine is mostly work that it leaves out:

| Work | ns an event, estimated from profiles | What would remove it |
|---|---|---|
| Linking each hold to its account, and unlinking it | 150 | Scan a column of parents' hashes at a parent's event. Large parents must stay linked to keep their fixed cost, and frequent parents need the lists back |
| The rest of the rule per account and hold | 150 | Its instances are placed by account, so they are on another shard than the hold's row. Placing them by hold changes positions, which needs a migration |
| Removing expired rows from the index, and scanning them for races | 100 | Refs that rise with time, so that an entry behind a ring's head is free |
| Decoding and hashing, once for races and once for rows, in each of two shards | 250 | One fixed-width record from the lane to the step |

Guests that set variables, such as several totals for one account, do not share. They would also have to join again when a checkpoint
is loaded, since they live long.
