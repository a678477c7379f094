# Cold rows go to disk by the page

## The problem

Instances that never end must fit a node with memory for a quarter of them, at nearly the usual rate. Events, parents'
events, timers, checkpoints and moves must all still reach them. At a million new instances a second, whatever one row
costs to write is paid a million times a second for each copy.

## Options

`cold-rows/Stores.java` writes 17 million rows of 48 bytes, and reads at random from a warm file cache. CPU includes the
store's background threads. Single runs on a busy machine.

| | Write a row | Read one | A new key |
|---|---|---|---|
| RocksDB, a key for each row, Bloom filter | 2,766 ns | 28 µs | 15 µs |
| RocksDB, a key for each 4 KiB page, in blob files | 84 ns | 9 µs | no read |
| A plain file of pages | 61 ns | 3 µs | no read |

The first was run with RocksDB's default compaction, straight after loading, and could be tuned. It would still cost
more than the step itself, and it would need further keys for each row's timer and for each of its parents.

## Decision

Pages. Indexes, lists and timers name a row by a page number, and asking for a cold page's address brings it back. So
everything that reaches a row reaches a cold one with no code of its own. Far-off timers cost nothing, because only
pages are in the timer heap. A snapshot reads cold pages without making them resident.

The plain file is a little cheaper. We kept RocksDB for what the file would still need: checksums, giving space back, and
one folder for many engines. Both are far below the cost of a step.

## What failed

Pages were first chosen by a clock: a hand that clears a touched bit, and turns as fast as pages are needed. On three
nodes with 1,300 MiB each it kept alerts within 0.7 s up to about 20 million instances, and then collapsed to a lag of
minutes, with 58% of the engine's time in reading pages back. Every page that came back turned the hand, until it lapped
the open holds. Now a page goes only after 3 s of event time untouched, and busy pages go only as a last resort.

The same run passed its memory limit by a fifth, because 256 MiB was too little for the JVM, its buffers and RocksDB.

After both changes, `bench --rate 200000 --sources 300 --warmup 220 --seconds 60 --profile pile-up` on three nodes
started with `--memory 1700m`, which leaves the rows about as much as before, reached 32 million instances at 29.5 bytes
of memory each. Every verdict was right and alert p99 was 1.0 s. The node that we watched peaked at 1,380 MiB. That is
one run, on a busy machine.

## What it costs

- At first the index stayed in memory, as the filter that spares new keys a read. With the page table that was about 14 bytes of an
  instance's 62, and the busy rows came on top. At Tallyfin's full size and rate that came to about 45%, so the aim of a quarter
  was missed. [Frozen index entries](frozen-index.md) have since taken it to 4.3 bytes.
- A new key whose 32-bit hash is taken reads a page: one in 400 at 10 million rows in a table.
- One event for an idle row brings back 84 neighbours, which must be written again. Traffic that is spread evenly over
  more rows than fit runs at the store's speed.
- A read blocks its shard.

## How far down it went with the index in memory

The 45% above was the memory that the run was given, not the least that works. `step-speed/EventFeeder.java` with `-Dmib`
piles up settled holds at a sixteenth of the target's rate, for as long as the target takes, with a cold store on the heap.
An instance takes 62 bytes with no limit. Single runs on a busy machine; times are of the last stretch.

| Seconds | Instances | Budget | Resident bytes each | Share | ns an event |
|---|---|---|---|---|---|
| 260 | 14.8M | none | | | 735 |
| 260 | 14.8M | 280 MiB | 24.0 | 39% | 758 |
| 260 | 14.8M | 220 MiB | 22.5 | 36% | 1,861, with busy pages going to the store |
| 400 | 21.8M | none | 62.1 | | 600 |
| 400 | 21.8M | 330 MiB | 19.1 | 31% | 867 |

About 12 bytes are the index, 1.4 the pages' objects, and the rest the holds that are still open, which are in use and must
stay. At the target's proportions those alone are 10 bytes of the 15.5 that a quarter allows. So the index would have to
come down to 4 bytes. We thought through three ways, and later [built](frozen-index.md) one like the third:

| | Bytes an entry | Catch |
|---|---|---|
| Fill the index to 90% | 9 | Both of an entry's buckets are in one block of 512 slots, and past about 78% chance overfills blocks |
| A second, frozen index for old entries: sorted, 16 bits of hash and the ref | 6.5 | About 31% in all, and two more misses for each new key |
| The frozen index on disk, behind 16-bit fingerprints | 3 | Reaches a quarter, but merges are then disk work, and a cold hit takes two reads |
