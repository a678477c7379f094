# Listing instances by state and age

**The problem.** A trial with a small shop kept its nightly SQL query, because nobody could ask "which orders are stuck now?". `inspect` needed a key. Instances are
stored for stepping, in pages that are in no order of key or age, and a shard's one thread must go on raising alerts.

## How to page

| Option | Why not, or why |
|---|---|
| An index by age | It costs every step a second write, for a question that is asked a few times a day |
| A cursor that is a place in a copy's pages | Rows move between pages, and the place means nothing to the twin or after a split |
| A snapshot for each list | It is consistent, but holds memory for as long as a person reads, and also dies with its copy |
| **Each page is the K oldest after a place (time of entry, keys)** | Chosen. Any copy can answer, and nothing is kept between pages |

## How to scan without stopping

A copy reads about 200,000 rows for each question, and the node that serves the request asks again until it has an answer. So a search waits in the copy's mailbox like any
input, and needs no scheduler of its own.

Rows move between two slices: from the rings to the engine and back, in compaction, and whenever another rule of a family steps the same key. A plain pass over page
numbers missed instances in 51 of 150 random runs. So each open scan has a bit for each page, which is set again when the page gains a row, and it ends when no bit is set.
That costs a step one test of an empty list. Slices double with each round, so a scan always gains on the writes.

Pages are passed over by what is known of them anyway: a ring page's least and greatest time, and an engine page's earliest deadline. States with no timer have neither, and
are read whole while they are in memory. Bounds for those would cost each step a cache miss on the page's record. A page gets them when it goes to disk, where it cannot change.

## Instances in tiles

Tiles are in order of hash, so the first scan read them all, and at 750M instances a list printed nothing in 110 s ([N6402](bugs/N6402-a-list-reads-every-tile.md)).

| Option | Why not, or why |
|---|---|
| The least and greatest time in each tile's footer | Folds mix minutes of rows into each tile of a layer. Every page would read a whole layer, which may be most of the rows |
| The copy of each row by due time, which tiles have already | It is free, but a state with no timer has none, and a row with several rules is placed only by its first deadline |
| **A list of row numbers for each time of entry, in order of that time** | Chosen. One mechanism serves all states, and the metric of the oldest too |

The objection to an index by age, a second write for each step, does not hold here: a tile is written once, on another thread. With 140,000 rows of random times, in process, the writer took 344 ns a row
against 304, and the file 113 bytes against 108.

Lists are merged through a heap, and not read tile by tile. The page's end is then known after about as many rows as it has, where tile by tile it would take that times the logarithm of their number.
Each tile remembers how many of a list's first blocks have no row left, since orders leave oldest first and every scrape would otherwise read those again.

## Counting ends

Most instances end in the sieve, or expire in a ring unread, so no code sees their end. They are counted by difference: opened, less live, less those that a reported line ended.
Openings in the sieve are logged for the pass and counted at its end, since a race can undo steps. Without that, 33 of 66 random runs disagreed with an engine that had no sieve.

The oldest's age is the same scan for all rules at once, with 200 ms for each scrape. Taking it from the sampled ages in `status` was rejected: a sample misses the one stuck order.

## Timed

Three nodes and the client on three cores of a busy machine.

| Instances | First page of 100 | Alert's delay, median and most of 25 | While one client lists all |
|---|---|---|---|
| 1,000 | 0.08 to 0.4 s | 0.81 and 1.00 s | 0.81 and 1.03 s |
| 3,000,000 | 0.04 to 0.2 s, and 0.5 to 1.1 s in a run with splits and a build beside it | 0.78 and 0.97 s | 0.86 and 1.13 s, at 10,000 instances a second |

`bench/listing 3000000`, on those cores, gave an alert p99 of 0.81 s with no listing, 0.84 s while a client paged, and 0.82 s while it asked for an age that none had. The first page took 0.27 s.

## At 200M instances

`bench/listing 200000000 16g 15` at `68e0b94c`: three nodes and the client on one idle machine of 32 AMD EPYC cores, with 30 GB of tiles, which fit its page cache. The fill took under 40 s, and the phases began 10 s after it.
Each cell has two runs, whose hosts withheld 5 and 2 CPU-seconds.

| For 15 s | Alerts' p50, s | Alerts' p99, s | First answer, s | Typical | Slowest |
|---|---|---|---|---|---|
| No listing | 2.47, 1.80 | 3.56, 2.93 | | | |
| Pages of 1,000, one after another | 1.71, 2.29 | 3.71, 3.31 | 0.59, 0.42 | 0.18, 0.15 | 1.24, 0.68 |
| An age that none has | 2.43, 2.26 | 3.70, 3.88 | 0.01, 0.02 | Under 0.01 | 0.24, 0.39 |
| Scrapes of `/metrics`, one after another | 2.65, 2.76 | 4.14, 3.95 | 0.08, 0.17 | 0.01 | 0.37, 0.28 |
| No listing again | 2.53, 2.81 | 3.91, 3.98 | | | |

`inspect` took 0.57 and 0.81 s, with its JVM's start. All 130,000 listed instances were in order and came once, and each order that the pages lacked had been shipped.

Listing added nothing that can be told from the drift between the two quiet phases. **But alerts were over 2 s late with no listing at all**, at 20,000 events/s, so these runs would hide a delay of half a second. At 20M instances p99 was 0.81 s alone and 0.89 s while paging.
That is [N6902](bugs/N6902-alerts-are-late-after-a-fast-fill.md).

A third run, at `a63be05f` with 5 CPU-seconds withheld, gave a p99 of 3.72 s while paging, against 3.70 and 3.91 s without. Its first page took 0.42 s, its slowest 3.51 s, and `inspect` 0.83 s. Its 54,000 instances were right.

The console was not timed at 200M, since no browser started on that machine. It asks the same route. At 80M on three crowded cores, its 100 rows were there 2.7 s after Chromium's start.

### What stands in the way of faster pages

A page of 1,000 needs about 1,000 reads of 1 to 4 KiB, a few milliseconds from the cache, and takes 150. Each range finds its own 1,000, of which the merge drops most, and reads each again to describe it.
It does so in slices of about 50 reads, with a round trip and a pause of 1 ms between them. In a profile at 20M, the second reading was half of a search's CPU. So a whole list goes at about 5,000 instances a second, and is no way to export 200M.
In that run, and in three on crowded cores, a page took just over 3 s, which is how long a copy may take to answer before its twin is asked. My guess is a copy that a move had just ended, and I did not confirm it.
