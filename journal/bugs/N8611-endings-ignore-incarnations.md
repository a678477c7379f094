# N8611: within one instant, endings ordered sources of one name otherwise than the trace

State: fixed

**Found by** a model that read the fixes of [N7600](N7600-resolved-in-the-same-instant.md) and [N7705](N7705-a-record-races-with-its-items.md) together.

**How it showed.** Two records of one millisecond, a failure and then its resolution, could leave the violation open. In the other order the later violation could be ended, which loses a true alert.

**Cause.** The trace orders events by name, incarnation and sequence. A verdict had only the first and the last, and each chain of records counts from 0.

**Fix.** A verdict's sequence has the incarnation too, so `StepOrder` is the trace's whole order. No ID changes, and no release has stored the shorter form.

**Not used.** Starting each chain's numbers at its index times 2^40. That is one line, but misses chains of two terms, records that got no chain, and two processes of one name.

**Test.** `ResolutionsTest.andThatGoesByIncarnationsBeforeSequences`.

**Cost.** One byte for each such verdict in a batch, or up to ten if its source is another than the first one's.
