# N8002: after a stall, a source that was a moment slower than the rest was overdue

State: fixed

**Found by** two models. One saw `StalledClusterTest.itsBacklogDoesNotMakeItsLaneLookBusier` fail in a trial of a shorter wait for newcomers. The other read the code, after a backlog of 300 s had been logged for 25 s with nothing judged.

**Cause.** A source that had not yet said that it was out of credit was overdue as soon as the frontier moved. The lane went on without it, so shards had to sort all that came on disk. If all were still waiting for a reading of the clock, the frontier leapt to the present, and each backlog came in one piece.

**Fix.** A lane that is over 5 s behind waits for such sources (`BacklogPatience`). That runs up a debt, of at most 2 s plus a thirtieth of the backlog, and two thirds of the frontier's progress pay it off. So a dead source costs seconds once, and a source that is slower than 1.5 times the clock is left behind.
It only keeps a frontier lower, so no verdict changes.

**Test.** `LateAfterAStallTest`, whose first case fails without it, and `BacklogPatienceTest`.

**Cost.** If a source died in a stall of 300 s, the rules that it does not feed wait 12 s more.
