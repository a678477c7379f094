# N8807: the oracle allowed no gap for a source that is born while nodes dispute a jump

State: fixed

**Found by** seed 14700000186, which broke `HELD_BACK_IS_RELEASED`.

**How it showed.** A failure stayed a suspect after its gaps had been dismissed, since a `clock` gap of 5.4 s lay over it.

**Cause.** The oracle was wrong. In a cluster of two nodes both monotonic clocks had jumped, and partitions kept them from settling it. For 9 s a node stated its error as 5 s. A source was born then, and had no better reading for its first three events.
A bound of over 1 s is a gap, and [the manual](../../docs/reference/faults.md) lists a jump that is not outvoted among the causes. The oracle allowed it only for posts.

**Fix.** It allows that gap to a new source whose first time has an error of over 1 s, within 30 s of a jump of over 1 s. It reaches back by that error. Sources that already had the time get no excuse.

**Not done.** Good readings came 0.2 s later, so an emitter that waited longer for its first would have had no gap. That would delay every start among such nodes, to save a lawful gap.

**Test.** The seed.
