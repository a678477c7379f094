# N2201: one accepted post ran nodes out of heap, and again at each restart

State: fixed

**Found by** a tester, which is a model, with `finds/durability/one_post_stops_the_cluster.py`.

**How it showed.** A post of 4 MB had events that go to every shard. The lane's primary died, and so did the node that took the lane over. With more memory, the delivery was over 64 MiB and was dropped again and again.

**Cause.** A feed bounded a delivery by the size of its entries, and took at least one whole entry. Its batches are that size times the ranges, and times the declarations of a type.

**Fix.** A delivery is bounded by its batches, and may start or end inside an entry. [Entries in pieces](../entries-in-pieces.md) has the design. Pieces are new messages, so they wait for level 2. Below it, an entry whose batches would take over a quarter of the heap is held back, and the node's log says to finalize the upgrade. So a cluster that such an entry has stopped can start on this release, and then get past it.

**Test.** `MultipliedEntriesTest` loses a piece, loses acknowledgements, and kills the primary inside an entry. `EntryPiecesTest` covers level 1.

**Wrong guesses.** The first test failed with "a dropped touch", and was made simpler without a trace. That hid three mistakes, all in the test.

| It assumed | In fact |
|---|---|
| A text of 1,000 bytes is kept | The simulator's emitters keep events of up to 1,000 bytes, so each was rightly a drop |
| An emitter's `touch` also becomes an event that is declared `from "touch"` | Only JSON and tables are read by spelling. The count was rightly half |
| Its events went to every shard | They all had one common key. The test now fails if no piece is sent |

**Cost.** An entry is scanned once for each of its pieces. At level 1, checking waits at such an entry until the upgrade is finalized.
