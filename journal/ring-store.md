# The rings' store

## The problem

The [sieve](sieve.md) needs a place for 200 million instances: at most 56 bytes each with UUID keys, a row operation near the cost of its cache misses, and no turn of over 20 ms.
The prototype's rings had keys of 16 bytes only, rebuilt their index all at once (130 ms at 3 million rows), blocked the shard for a whole checkpoint, never gave a sparse page back,
and had no answer to memory running out. [The seam](seam.md) says how instances get in and out.

## How it was measured

[`StoreAlone`](ring-store/StoreAlone.java) does what one shard asks of the store and nothing else: 500,000 events/s, 54 million instances once full, and 2.35 row operations an event, since it was written before
(account, hold) joined the row per hold. The machine was shared, at a load of 10 to 57 on 32 cores, and equal runs differed by 40%. So shares of one profile are worth more than times from two runs.

| On this machine | ns |
|---|---|
| A cache miss among 256 that overlap | 9 to 15 |
| One that nothing overlaps | 280 |
| Writing a byte in order | 0.1 |
| The first touch of a byte, in huge pages | 2.4 |

**The roofline.** A row operation needs 1.15 lines of the index, half the time 1.7 lines of a row, and 0.75 of a line written: about 25 ns. The store takes 100 to 130.
With all state in the cache it still took 100, and the compiled code of an append is 200 instructions with nothing to spare but bounds checks. So it is bound by instructions, about 550 an operation,
and not by memory. That was the first wrong guess: the first changes went after misses. The largest gain was therefore to need fewer operations, which [the sieve's entry](sieve.md) tells.

## Rows and pages

A ring has the rows of one shape and one class of key length. A row that keeps its deadlines changes in place, and any other is written again at the end. So a page expires as a whole, and there is no timer.

| Question | Tried | Result |
|---|---|---|
| How wide is a stamp? | 12 bytes each | 55.3 bytes an instance when full, and 56.1 just after the index had grown: over the target |
| | Later stamps as 5 bytes of distance from the first, with a second ring for those over nine minutes apart | **53.3**, and 48 once children shared their key's row. Kept |
| Where are the digest's sums? | In each page, of 64 KiB | Ending a row missed the cache twice more: 8.4% of the profile |
| | In the ring. A page gets its own only if it has expired for one rule and not another | **2.8%**. Kept |
| How large is a page? | 4 KiB for a ring's first 16, then 64 KiB | Looking up a row's page was 3.4% |
| | An eighth of its ring, from 4 to 256 KiB | **1.9%**, and a rule with few rows still takes 4 KiB. Kept |
| When is a row written? | Find all rows of a pass, then write all | The second fetch missed again, about 30 ns a row. The sieve now writes at once and keeps an undo log |

Those two changes to pages, with loops unrolled for one and two stamps, took the whole from 429 to 384 ns an event side by side.

A sparse page is poured into the one before it, and not onto the ring's end, which would mix old deadlines with new and make every pass read that page. A page that is still losing rows is left until it is
a sixteenth full: pouring at a quarter would move a quarter of all open holds, seconds before they end anyway.

## The index

It is the engine's `HashIndex`, whose entries hold their 32-bit hash, so that it grows by reading itself in order. The prototype's has 8-bit tags and takes 7 to 9 bytes a row, against 11 to 13, but must read every row to grow.

| Change | Result |
|---|---|
| A large index rebuilds one block in 16 changes, not in one | Otherwise a pass of 25,000 new rows would have moved 25,000 blocks: about 100 ms, by arithmetic. The engine gains this too |
| Listing a block's entries with no branch, across its buckets | No clear gain: growth is 5 to 7% of a shard's time before and after, while state grows and not later |
| [Keeping it 51% to 67% full](ring-store/emptier-index.patch), not 60% to 75% | Entries that push another out fell from 3.2% to 1.4% of a shard's time, for 2.3 more bytes an instance. Not kept: memory has a target, and this is 0.6% of a node |
| Leaving an expired page's entries, to be found stale later, as the prototype does | Not built. Removing them costs 31 ns an event. Stale ones need a sweep before a page's number is reused, sums in each page, and a test in every look-up. About 20 ns would be left to gain |

## Children

A page has a Bloom filter of its rows' parents, at 2 bytes a row, so a row has no links and no second index entry. In the standard workload all closes together cost 1% of a shard's time.

**Closing a large account misses its target** of 1 ms. Each child is handed to the engine, in slices, while its rule waits: about 0.65 µs a child, or 0.3 s for 459,000, shared among all shards. That is a tenth of what
their verdicts cost if they fail. The misses in both indexes overlap. The rest is instructions: the child is read, written as a row, and the remainder of its ring's row is written again.
Stepping the children in the rings should be a few times cheaper, but no less linear. To be constant, the parent's event would have to wait in a table for each child's next step, and the digest would need sums by parent, which nothing keeps.

## Snapshots

| Format | Bytes an instance | To write, ns | To restore, ns |
|---|---|---|---|
| The engine's, an instance at a time | 33.6 | 101 | 405 |
| Columns by page, each value less the column's least, in as few bytes as the page needs | **30.7** | **20** | 216 |

About 125 ns of either restore is the first touch of memory. The roofline for writing is about 7 ns: 38 bytes read and 31 written. In real nodes a copy's checkpoints cost its shard thread 30 ns an event,
checksums included. Under `stragglers` they cost 26 where the engine's cost 66. A snapshot starts in 1 ms with 54 million instances, and a chunk takes about 0.3 ms. The longest were 8 to 44 ms of wall time, on the loaded machine.

- **No page is copied for a snapshot.** Copying on write would copy every page of open holds within one pass, 250 MB for a shard. But an ended row keeps its contents. So a snapshot claims each page, which then cannot be freed,
  and notes a bit for each row that ends. A claimed row that would change in place is written again at the end.
- **No incremental files.** A settled hold lives 180 s and checkpoints come every 120 s, so writing only changed pages would save a third at most. It would need a second way to restore, split and donate.

## When rows do not fit

Rings never go to disk. When the node's memory is full, a page's rows become the engine's, and the pages that those fill are spilled at once.

These are single runs of `bench --profile pile-up` at 120,000 events/s, on two nodes that share three cores and have 128 MiB each for rows. The open holds and the totals alone nearly fill that.

| Version | Result |
|---|---|
| No sieve | 8 to 16 s behind for most of a minute, on 2.8 cores |
| The oldest page goes, and the engine spills any page | 80 s behind after 100 s. Half of the time went on reading rows back |
| The page that has been idle longest goes, and only the engine's pages that it filled are spilled | No better: 75 s behind after 90 s. The guess had been that the totals were leaving first. Without the total, at 80,000 events/s, it did keep up |
| Also, a page that is in use stays until memory is tight, and pages are poured at half full once memory is full | **0.65 s behind, on 1.3 cores.** p99 0.82 s, 6 million instances at 28 resident bytes, and every verdict right. Kept |

The likely cause of the collapse: an open hold is 67 bytes in a ring and three rows of about 230 in the engine, and its capture then reads each from disk. So giving up pages that were in use made memory shorter.
The last two changes were not tried apart. Asking whether a new key is on disk took 15% of the shards' time until its cache misses were made to overlap.

## Under stragglers

Two nodes on three shared cores, at 150,000 events/s, one run each: 11.0 CPU-s per million with the sieve and 15.1 without, with every verdict right. The p99 of unaffected alerts was 5.3 and 4.9 s, on cores that were saturated.
The scout was a third of the shards' time with the sieve. Only a ninth of that is in the rings. The rest is its own sort, lists and replays, which the sieve does not make cheaper.
