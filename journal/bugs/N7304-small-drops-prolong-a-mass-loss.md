# N7304: small drops kept a mass loss going

State: fixed

**Found by** a tester (a model).

**How it showed.** After one loss of 1,500 events, another source dropped six in a row twice a second. For the next 25 s, all 30 failures of unrelated keys were suspects.

**Cause.** A run of four drops lost its keys if it began within a second of a logged mass loss, and so moved that loss's end.

**Fix.** A short run loses its keys only if it lies wholly inside what is logged, where they could tell nothing. So only a source's or a lane's thousand drops can extend a loss.

| Option | Why not |
|---|---|
| Let every short run keep its keys | Inside a loss they cost work for nothing: see [the cost of a loss](../cheap-loss.md) |

**Test.** `MassLossesTest.shortRunsOfDropsAfterAMassLossKeepTheirKeys`.

**Cost.** Up to 1,000 more drops a second keep their keys at the end of a loss.
