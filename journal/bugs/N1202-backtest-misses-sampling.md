# N1202: a backtest missed a sampled feed's gap

State: fixed

**Found by** a model tester, by reading and then on real nodes.

**How it showed.** An `otlp` receiver without `--numbered` ran, and a receipt was missing. The cluster rightly gave a suspect, but a backtest gave a violation.

**Cause.** The `sampled` gap is logged once, for 10 minutes ahead. A backtest that started from a later kept file learned only of the open gaps in that file's head.

**Why it hid.** With events kept for an hour, the first try was shorter than one file, and passed.

**Fix.** A lane's head keeps the gaps that reach past it (`GapsAhead`).

**Tests.** `LaneReplayTest`, and `KeptEventsTest.soDoesASampledFeedWhoseGapWasLoggedBeforeTheStart`.
