# Index entries follow their rows to disk

## The problem

With [cold rows](cold-rows.md) an idle instance still kept 13.4 bytes of memory, 12 of them its index entry. At the proportions
of the Pile-up target the open holds alone take about 10 bytes for each instance, of the 16 or 17 that a quarter allows. So the
target needed about 4.

## Options

Only the last was built. The others' figures are estimates, for 8 million entries in a table. All also keep 1.3 bytes for pages' records.

| | Bytes of memory | Catch |
|---|---|---|
| A RocksDB key for each entry, behind a Bloom filter | 2 | 2.8 µs a row, as measured for rows: four times the step |
| One sorted file, cut by hash, with a Bloom filter for each page | 1.75, and 1 waiting | Every batch rewrites the file, about 650 ns a row. A filter cannot forget, so a timer would read and write a page for each row that it ends |
| Runs with a filter each | 3 | A new key probes every filter |
| Hashes and page numbers, packed in memory, and nothing on disk | 3.9, and 0.5 waiting | The simplest, and one read for a hit. But 17 of its 31 bits are the page number |
| Hashes packed in memory, each with 4 bits that name a run on disk | 2.5, and 0.5 waiting | Two reads for a hit |

## Decision

The last. Memory keeps all 32 bits of each hash, of which sorting makes about 18 free. So a new key reads no more often than before, the
set grows without reading disk, and removing an entry reads nothing, which keeps timers at one read a page. No two frozen entries have
the same hash. The second stays in the ordinary index, so an entry that is not found there needs no comparing.

- Runs are pages of the store that rows use. Nothing stored or sent has changed, and a full disk is handled as it was.
- A batch is a 24th of the index, and is frozen in one go. A sweep in steps would leave the ordinary index full at one end and
  empty at the other, and its resizing depends on its being even.
- Entries are frozen as soon as their rows leave, and not once memory runs out. Otherwise all of a node's shards would owe tens
  of millions of entries at the same moment.
- A look-up thaws its entry. If the row's page was already back, the page's other entries are thawed from their rows. Without
  that, rows that are wanted in the order that they were made would cost a read each, and not three for 84.
- The short cut for plain steps is unchanged. Fetching ahead marks the frozen hashes as it does newly added ones, and those steps take the long way.

## What else it took

The first run on real nodes collapsed after 15 s, and so did one node in the second. The third collapsed after 150 s. Busy rows that
do not fit are a cliff: a page that comes back costs some 30 µs, against under 1 for a step, and a node that is behind stays behind.

| Cause | How we knew | Change |
|---|---|---|
| Two splits at once held a node's busy rows twice. No copy caught up, so the old ones never left | `status`: 14 copies on one node, 48 to 69 s behind | One split at a time on a node with much state |
| A fifth of the busy pages was holes. The open holds fall from 1.42M to 1.20M after the start, and a shelf lists only 2,048 holes | Counting each shelf's pages in a running node: 60.6, 92.5 and 70.6 bytes for rows of 48, 77 and 56 | Pages with unlisted holes drain: 48.7, 78.7 and 56.7 |
| Each engine kept the same share of its state, so one with mostly busy rows would spill those while its neighbour kept idle ones | Reading the code | Idle pages go from any engine while the whole budget is full |

## Results

Three nodes of one core, with the load on three more: `bench --rate 240000 --sources 600 --warmup 200 --seconds 50`. That is 15% of
the target. `bench` has 5M accounts at any rate, and at this size their totals would take two fifths of the rows' memory and not an
eighth, so most runs leave them out. One run each, on a busy machine. Runs that ended had every verdict right.

| Build | Totals | `--memory` | `--shards` | Instances | Resident bytes each | Alert p99 | CPU s a million |
|---|---|---|---|---|---|---|---|
| After | No | 5g, where all fit | 8 | 32.3M | 65.6 | 0.71 s | 3.2 |
| Before | No | 1300m | 18 | Collapsed at 16M | | | |
| After | No | 1300m | 18 | 32.3M | 16.5 | 0.71 s | 4.3 |
| After | No | 1300m | 8, and four late splits | 32.3M | 17.2 | 0.72 s | 5.0 |
| After | Yes | 1500m | 8, and late splits | 34.2M | 19.8 | 6.8 s | 9.6 |
| After | Yes | 1570m | 8, and seven late splits | 34.8M | 24.8 | 5.4 s | 8.8 |

1300m gives rows 13 bytes an instance, a fifth of 65.6. Resident bytes also count each engine's unused slabs, about 4 MB. Both runs with
totals kept p99 under 1.5 s in each period from the second to about 170 s, and the second to 240 s. They fell behind while shards of 3
to 4 million rows were split on a node's one core. We did not find out whether memory or CPU ran short first. `--shards` gives the
small cluster at least the eight ranges of the large one. With its own three it collapsed in the first split, and that was not run again.

The engine alone, in `step-speed/EventFeeder.java`, in ns an event over the last 30 s of 260:

| | Before | After |
|---|---|---|
| The standard rules with no limit, five runs | 637 to 746 | 654 to 713 |
| Pile-up in 280 MiB | 672, at 24.0 bytes | 791, at 21.3 bytes |
| Pile-up in 200 MiB | 1,861 in 220 MiB | 857, at 17.8 bytes |
| Pile-up in 180 MiB | | 4,084, at 16.6 bytes |

Its holds stay open for 15 s and not 10, so it reaches the cliff sooner than `bench` does.

## Wrong guesses

- That the index was all that stood in the way. It was 9 bytes of the gap, and holes were 2 more.
- That the feeder would show what a node does. Its open holds never fall in number, so it has no holes, and it never splits.
- That a page's entries could be thawed inside the look-up. A new row is in its page before it is in its indexes, and the
  property tests failed at once. It now waits for the next step.

## Left

- A node that only spills pays about 120 ns more an event than it did, for memory that it may not need.
- Freezing a batch holds up its shard: for up to 140 ms with 13 million entries in one table.
- The simulator freezes and thaws (8,075 thaws in 100 seeds), but is too small to have 2,048 holes. Only `MemoryUseTest` and the runs above drain pages.
- The cliff is still there. A node whose busy rows are just inside its memory goes over when a shard splits, or when it has a sixth
  more than its share. The old copy could give way to its replacements then, and the balancer could count busy bytes.
- Memory still grows with instances that never end, at 4.3 bytes each. Elias-Fano coding would save 0.4 of that, and pages'
  records in arrays about 0.7.
