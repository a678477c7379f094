# N620: the simulator's check misplaces an event that a suspended source lost

State: fixed

**Found by** the simulator, in one of 250 new seeds.

**How it showed.** `NO_SILENT_MISS`, for a failure that was reported as a suspect at its very step. The suspect had the message of another line, which a dropped event had led to.

**Cause.** The fault is the check's. It compares messages only until the slice's first loss, which it takes in true time. This source had been suspended, so its stamps were 12 s behind,
and its drop came before the failure in the trace. No verdict was wrong or missing.

**Fix.** A slice's first loss is also no later than the next event that the same source had accepted there. The reported message was that of the true trace, and the demanded one was not.

**Test.** Seed 62000227 passes with no excuse.
