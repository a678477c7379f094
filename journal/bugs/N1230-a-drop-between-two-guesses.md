# N1230: the oracle looks for a drop's gap at the wrong time, after several guesses of the time

State: open

**Found by** a search of seeds with faults of clocks and sources, in seed 745045.

**How it shows.** `NO_SILENT_MISS`. After several outages with jumps of the wall clocks, a restarted source drops an event at 19.9 s by the true time. The oracle finds no gap there.

**What was seen,** at commit 3054a631. The miss is not silent. The source's clock read 5.338 s, and the drop's binding has an `inconclusive` at exactly that time, in each rule that it concerns. The event before it, with the same
reading, was accepted at that time too. So the oracle probably maps true time to the cluster's wrongly between guesses. [N900](N900-no-gap-for-a-newcomer-after-a-guess.md) mended that only for the last guess.

**Not done.** Accepting any gap at the event's own reading would pass the seed. But it would also pass a source whose clock had stopped, as in N1160.

**Test.** The seed is in `seeds.csv`, where it is expected to break that invariant.
