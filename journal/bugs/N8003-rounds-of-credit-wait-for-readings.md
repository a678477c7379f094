# N8003: rounds of credit waited for a few sources' readings of the clock

State: fixed

**Found by** a model, which logged the source that held each lane's frontier, and then traced those emitters.

**How it showed.** After a pause of 10 s, a lane stood still for up to 1.5 s at a time, on idle cores, for under ten of its 1,500 sources.

| Cause | Fix |
|---|---|
| A source got credit for records that no reading had confirmed, and asked only at its next tick | It asks at once |
| A tick took the frame that was owed. When the reading came, the source was out of credit and said nothing, though its promise had risen | While credit is limited, a reading is always followed by a frame |
| A busy source left out readings whose round trip was slow, for up to 3 s. But they had only waited for its own thread, on the way back, which widens no late bound | Only a slow way there counts |

None of them changes how a bound follows from its readings.

**Test.** `BusySenderTest` has the third. The first two have none: a simulated pause of 10 s took as long to make up, with and without them.
