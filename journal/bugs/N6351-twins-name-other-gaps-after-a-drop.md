# N6351: twins could name different gaps in the suspect of a deadline that only a drop made

State: fixed

**Found by** `UntriedRacesPropertyTest`, in 1 of 2,500 seeds. It failed with every race replayed at once too.

**How it showed.** A suspect had the same ID on both twins. One listed a gap that began 95 ms after the deadline, and the other did not.

**Cause.** A gap counts if it starts within a deadline's error bound. The bound was read from the binding's row, though the row had another and later deadline. An engine waits for the notices within the bounds of its rows' deadlines only, so one twin did not know the gap yet.

**Fix.** A row that is not due lends no bound. Such a deadline's own error is weighed by its case, as it is when there is no row.

**Test.** Seed 928 of `puttingOffAReplayChangesNoVerdict`, which failed without the fix.
