# N6400: a copy with large tiles fetched its twin's state again and again

State: fixed

**Found by** a model, in [the run with a billion instances](../tiles-measured.md#a-billion-instances).

**How it showed.** Copies said 114 times that they were far behind and took their twins' state, once 2 s after they had last got it. Each fetch took 40 to 70 s, in which the range had one running copy and the node's disk held both sets of tiles. The fullest disk came within 0.8 GB of its end. No verdict was wrong.

**Causes.** `Checker.twinWorthCopying` multiplies the trail by the rate of events, and both could be huge just after a load.
- Until a turn has seen every lane's frontier, the schedule takes the copy to be at the start of time, so the trail is decades.
- The rate divided the events taken in by how far the cut had moved, which may be not at all.

**The wrong guess** was that the second was all of it. The test still failed, and its figures showed the first.

**Fix.** The trail is at most the age of the cut, and the rate is taken over 45 s more than the cut has moved.

**Test.** `TilesTest.aCopyThatHasJustLoadedItsTilesKeepsThemThoughItTrails`. It fails without the fix, and with only its second half.

**Cost.** A copy that stalls soon after a load waits longer before it takes its twin's state.

**Left.** Why those copies trailed is not traced: their machines' hosts withheld up to a core.
