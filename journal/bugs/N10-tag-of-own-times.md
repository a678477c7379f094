# N10: the tag of a source with its own times proved the order of its later events

State: fixed

## Posts

**Found by** a tester of the clients, a model, on real processes.

**How it showed.** With times in whole seconds and `error_ms=900`, a shop posted `order`, a bank posted `pay` after the shop's tag, and the shop posted `ship`. "Ship only
after pay" was a violation. Without the tag it was none.

**Cause.** A signed tag says that its source's events up to that time came first. Emitters and stamped posts keep their later events past it. Posts with their own times did not.

**Fix.** The next post of a source with an error bound starts after the tag that its last answer had. The lane works that tag out again, so nothing more is stored.

**Test.** `RefusedTimesTest.aTagOfCoarseTimesProvesNothingAboutItsSourcesLaterEvents`, and the tester's script.

**Cost.** Such a post's events are lifted by up to 0.13 ms past the post before, with their bound widened by as much. Exact times are not lifted.

## The Java emitter

**Found by** a model testing HTTP sources, which saw the same in the emitter by reading.

**Cause.** The tag was the last event's time. Coarse times repeat, so it also passed for a proof about later events, and other sources' events, with that time.

**Fix.** With a stated error the tag is signed, and later events are lifted past it, which widens their bounds. Before the first contact the tag orders but proves nothing. The first limit on signing caused [N55](N55-bridge-tags-run-away.md).
Exact times do not race, and keep their tags.

**Test.** `TimeTest.aTagOfCoarseOwnTimesProvesOnlyTheEventsBeforeIt`. **Cost.** Such events move by up to 0.13 ms for each tag.
