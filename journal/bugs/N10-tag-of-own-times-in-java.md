# N10: the tag of a Java emitter with its own times proved too much

State: fixed

**Found by** a model testing HTTP sources, which saw the same in the emitter by reading.

**Cause.** The tag was the last event's time. Coarse times repeat, so it also passed for a proof about later events, and other sources' events, with that time.

**Fix.** With a stated error the tag is signed, and later events are lifted past it, which widens their bounds. Before the first contact, or once that has lifted the source 0.5 s ahead, the tag orders but proves nothing.
Exact times do not race, and keep their tags.

**Test.** `TimeTest.aTagOfCoarseOwnTimesProvesOnlyTheEventsBeforeIt`. **Cost.** Such events move by up to 0.13 ms for each tag.
