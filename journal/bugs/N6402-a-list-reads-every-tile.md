# N6402: a list of instances reads every tile before its first line

State: fixed

**Found by** a model, in [the run with a billion instances](../tiles-measured.md#a-billion-instances).

**How it showed.** With 750M to 1,000M instances, `inspect` with no key printed nothing in 110 s: for the oldest 20, for `--older-than 1d`, which matched none, and for `--all`. Alerts' p99 by 5 s was 1.1 to 5.0 s meanwhile, apart from a node's restart, and 1.2 to 4.4 s in the two minutes before.

**Cause.** Tiles are in order of hash, and keep no bounds of their rows' times. The metric of each state's oldest instance reads them all too, over many scrapes.

**Fix.** A tile lists its rows' numbers in order of each time of entry, and a scan merges those lists. So a page reads one block of each tile that reaches into its stretch of time, and one for each instance. [The options](../open-instances.md#instances-in-tiles) include the first guess, bounds in the footer, which would not have been enough.

The engine's own pages on disk had the same fault, for rules that the sieve does not take. At 8M instances on nodes of 1 GiB, two tries of 5 s gave no page. Each such page now notes its states and the bounds of its times as it leaves memory, and the first page took 0.9 s on the same crowded cores.

**Test.** `RingAgeScanTest`, with and without a timer. Without the fix a page of 50 read 12 MB, and with it under a 25th of the tiles' bytes. `AgeScanTest#itReadsOnlyThePagesOnDisk…` had 873 to 1,286 reads, and has under 5. `TimeScanTest` compares scans with a map, and `AgeScanTest` checks that nothing is missed while rows move.

At 200M instances the first page now takes [0.4 to 0.6 s](../open-instances.md#at-200m-instances). 750M was not run again.

**Cost.** 5.2 bytes on disk and 40 ns in the writer, for each row and each distinct time of entry in it, beside 108 bytes and 304 ns. In memory, 12 bytes for 512 rows, and 24 for each of the engine's pages.

**Left.** A page reads all the instances that entered at the very time of its first or last, as after a `rules load` that gave them one time. The engine's own rows are read whole while they are in memory, and so are those on disk while a parent has moved its children.
