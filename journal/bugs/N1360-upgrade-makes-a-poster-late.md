# N1360: the upgrade made a poster's first events partly late

State: fixed

**Found by** a model tester, who upgraded a cluster from 8f41992a under load.

**How it showed.** 14 needless `late` verdicts, and a doubt that a rule without timers kept until it was dismissed.

**Cause.** A source that posts promises with no `error_ms` was exact under 8f41992a, so rules were judged right up to its last promise. It has 50 ms now, so the bounds of its next events reached back past that.

**Fix.** A promise holds by the bound that it was given with. An event that keeps it happened after it, however wide its own bound is. Emitters and relayed logs were already read so, and only posts were not.

That is sound only for what the source itself promised. A lane takes a promise for granted of a new source that gives none, and logged that as the source's. It now logs only what was given.

**Not chosen.** Keeping an error of 0 for sources that were open at the upgrade. It needs a stored flag just for old programs, and such a source would go on making false violations from 5 ms of skew, which the new default is there to end.

**Tests.** `WideningBoundTest`. An event that breaks the promise is still partly late, and so is one after an assumed promise.

**On real processes.** The check that had failed now passes, with 696,706 events. A smaller run upgraded each of the three releases, with 200 live deadlines, running totals, an emitter and a poster that ran on,
the spool of one that died in the outage, and a verdict that a webhook was owed. All came through. From 0.1.0 and baf7057 the outage is a `clock` gap, and the timeouts are violations once that is dismissed.
The changelog had not said so of baf7057, which stored the uptime only to 10 ms, where 2 ms are now needed.
