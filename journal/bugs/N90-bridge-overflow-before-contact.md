# N90: a bridge's overflow before its first contact left a gap that was too short

State: fixed

**Found by** the model that fixed the emitter, in a unit test. It was not shown on real processes.

**How it showed.** An emitter with its own times dropped 3,773 events past its known drops before the cluster first answered. Their gap ended at the last event that had a record, and so covered none of them.

**Cause.** A stretch of drops ends at the source's greatest stamp. Before the first contact that is kept apart, as a guess, and only events with a record were carried over.

**Fix.** If the ring is blind at the first contact, the greatest own time so far is carried over too.

**Wrong guess.** The test was written for the opposite suspicion, that the stretch would be stamped with the present and lift later events. That did not happen.

In the same change, from reading alone and with no test: a bridge's promise was read after the ring's tail, so it could pass an event that came in between. It is now read first.

**Test.** `TimeTest.aBridgesOverflowBeforeItsFirstContactCoversItsTimesAndMovesNoLaterOne`. **Cost.** None.
