# N1230: the oracle looks for a drop's gap at the wrong time, after a guess of the time

State: fixed

**Found by** a search of seeds with faults of clocks and sources, in seed 745045.

**How it shows.** `NO_SILENT_MISS`. After several outages with jumps of the wall clocks, a restarted source drops an event at 19.9 s by the true time. The oracle finds no gap there.

**What was seen,** at commit 3054a631. The miss is not silent. The source's clock read 5.338 s, and the drop's binding has an `inconclusive` at exactly that time, in each rule that it concerns. The event before it, with the same
reading, was accepted at that time too.

**Cause.** The oracle was wrong, though not through several guesses, as was first thought: there is only one. It lost 14.6 s, and the restarted source took it.
Another source of the tenant had not, and still stamped 7.6 s later. The oracle converted the drop's time by that source's last event.

**Fix.** If a lost event's reading agrees with the leader's guess, the oracle demands the gap at the guessed time, and at no other. Accepting any gap at the event's own reading would also have passed a source whose clock had stopped, as in N1160.

**Test.** The seed.
