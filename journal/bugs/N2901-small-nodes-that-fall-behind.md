# N2901: small nodes that fall behind run out of heap, and keep doing so after restarts

State: open

**Found by** a tester, which is a model, at commit c0e276ff, with `finds/pressure/falling_behind_fills_the_heap.py`. This is its account. No fix has been merged.

**Kind:** crash or hang. **Takes:** plain use on small nodes: the product's own `bench`, faster than they can check, with no fault.
 **Script:** `falling_behind_fills_the_heap.py`.

Three nodes with `--memory 512m --cores 2` get `bench --profile pile-up` at 250,000 events/s from 1,000 sources. Backpressure starts
within 15 s. About 10 s later nodes exit with 3 and `OutOfMemoryError: Java heap space`. Without restarts, two of three died, and
`bench` showed "0 alerts" and "Connection refused" from then on. Those are the symptoms of `bench/targets pile-up`.
With a restart after each death, they died 16 times in 130 s, and still did so over a minute after the load's planned end.

**Cause** (from one heap dump and from reading; no patch confirms it). Of 117 MiB that were live in a heap of 128:

| About | What |
|---|---|
| 38 MiB | The sieves' working arrays: `PassMatches` 18, `KeyGroups` 9, `TimeSort` 8, `MatchWindow` 3. `HeapShare.WINDOWS` is 12 MiB |
| 20 MiB | Held batches |
| 11 MiB | Deliveries in mailboxes and in `Subscriber` queues |
| 7 MiB | The routers' `BatchWriter` buffers |
| 6 MiB | `RingBridge`'s `BoundKeys`, and `WideKeys` |

`HeapShare` hands out 42 of the heap's 64 parts, which all fill when a cluster is behind. The sieves alone then hold three times the
share for windows. Likely reasons:

- `Passes.lengthened` lets a filtered pass hold `FILTERED_WINDOWS` (4) windows, and `ShardIntake.limitCrowds` allows a large window at least 32 MiB, whatever the heap.
- `LargeWindows` lets copies take large windows in turn, and relies on each to drop its arrays afterwards. `Passes.inLargeWindow` drops its own
  and the lookahead's, but not the filter's. `Sieve.take` lets go only after 256 small passes in a row, which do not come while the copy is behind.
  So every copy keeps the arrays of its largest pass at once.

**Fix:** give `PassFilter` a `dropArrays` and call it in `inLargeWindow`. Drop them too when `Sieve.bytes()` is over the copy's share. Scale the
floors with the heap, or refuse a `--memory` that is too small: 512m is accepted without a warning.
**Elsewhere:** `BatchWriter`'s buffers have no entry in `HeapShare`. Links and mailboxes are known to be outside it (L8).

**Not shown:** that the full-size `pile-up` (1300m) dies for this reason. Nor whether accepted events or alerts are lost: the cluster never
caught up, so `bench` never made its final check.

**At 1g** a second dump agrees. Of 232 MiB live in a heap of 256, the sieves' arrays held 92 (the share for windows is 24), batches 42,
spill writes that waited for the disk 21 (`DiskSpill`), and `RingBridge`'s `BoundKeys` 15.

| `MEMORY` | `RATE` | Cores, with the load | Result |
|---|---|---|---|
| 512m | 250,000 | 6, and 3 | Nodes died in 2 runs of 2 |
| 512m | 20,000 (`control`, cut at 60 s) | 6, shared | No death in 1 run |
| 1g | 250,000 | 3 | No death in 110 s, though 45 s behind (1 run) |
| 1g | 450,000 | 6, shared | 7 deaths in 75 s (1 run) |
| 1300m | 600,000 | 6 | No death in about 62 s (1 run) |
