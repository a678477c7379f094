# N6250: under overload, checking stopped for good

State: fixed

**Found by** `bench --profile overload` on 12 cores: 1.35 million events a second from 40,000 sources, and 5.4 million for 60 s.

**How it showed.** No rule got further than 3 s into the surge. A minute after the load had ended, the shards still took 2.3 cores, and had matched no event. No verdict was wrong, and 7,751 never came.

**Cause,** from reading, since that run kept no profile of its end. The load's own cores were full, so bounds were wide and every pass was large. Two things can then repeat a large pass for nothing:

- A pass that settles nothing is tried again at once, with a longer look ahead. But a large pass gives its memory back in between, and joins the end of the node's queue. With another copy waiting there, the turn ended, and the next one began with the short look again.
- A rule that must hand over more than 8,192 rows sits a pass out, however many millions of events that pass has matched. This one ends by itself, but slowly.

**Wrong guess.** That it was a crowd. A crowd is six times as dear, but it gets on, and it makes a gap, which that run did not have.

**Fix.** An inbox remembers how far it must look from a cut. The limit on hand-overs grows with the pass.

**Test.** `WideBoundsTest.aLookAheadThatWasTooShortIsNotTriedAgainAfterAWaitForRoom` failed before. One engine with wide bounds, outside a cluster, had a pass that settled nothing in 30 s of events. The second change has no test of its own.

**Left.** The first run's load was not repeated. A later one, on a host that withheld 750 CPU-s, also checked almost nothing, though its cuts did move.
