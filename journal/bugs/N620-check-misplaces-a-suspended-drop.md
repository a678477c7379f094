# N620: the simulator's check misplaces an event that a suspended source lost

State: open

**Found by** the simulator, in one of 250 new seeds.

**How it showed.** `NO_SILENT_MISS`, for a failure that was reported as a suspect at its very step. The suspect had the message of another line, which a dropped event had led to.

**Cause.** From reading the seed's history, the fault is the check's. It compares messages only until the slice's first loss, which it takes in true time. This source had been suspended, so its stamps were 12 s behind,
and its drop came before the failure in the trace. No verdict was wrong or missing.

**Test.** Seed 62000227, in `seeds.csv`. The check has not been loosened.
