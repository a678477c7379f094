# N8800: a drain dropped the kept events of a node that was cut off for 4 s

State: fixed

**Found by** the simulator, in seed 14500000655, and traced by a model.

**How it showed.** No disk was full, but a backtest lacked 2.1 s of events, and said so. One holder of a lane had damaged files. The other was being drained.

**Cause.** The controller waited for a draining node's kept events only while that node was up. A partition of 4 s marked it as down, and it was removed with all its files.
Drains of both holders would have lost the events with no damage at all.

**Fix.** It waits until the node counts as lost, which is the 15 s for which a node keeps its copies of shards too. No verdict depends on it.

**Test.** `KeptEventsTest.aNodeThatIsBrieflyCutOffInItsDrainStillHandsItsEventsOn` and the seed failed before.

The fix broke four old seeds, such as 8000000192. The simulator's backtest asked every member for its files, and a dead node was now still one. The real route names such a node and goes on. The simulator now demands that it has left within 20 s.

**Cost.** Where events are kept, the drain of a node that has just died takes up to 15 s longer.

**Left.** A new leader takes a node that was already down for lost. That is the drain of a node that is down, which gives up its disk as the manual says.
