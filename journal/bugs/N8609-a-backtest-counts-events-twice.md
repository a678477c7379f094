# N8609: a backtest with a hole counted events twice

State: fixed

**Found by** a tester, which is a model, once: its summary had 6,869 events, where 4,996 had been sent.

**Cause.** It counted what it read. The other lanes had read beyond the hole, and those events were read again for the next stretch. No verdict was affected.

**Fix.** `EventTally` counts the events whose times lie in a stretch, once its end is known.

**Test.** `KeptEventsTest.aHoleInBothCopiesIsSkippedAndMakesNoFalseViolation` now compares the count with what was emitted in the played times.
