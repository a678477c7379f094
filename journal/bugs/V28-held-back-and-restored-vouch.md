# V28: a held-back violation was forgotten, and a vouch for a restored disk made no gap

State: fixed

## Held-back violations

**Found by** a model that read the code, and then reproduced it on real processes.

**How it showed.** A source was silent over a weekend. Retiring it and dismissing its gap reported only the last day's violations.

**Cause.** The day that a violation waits behind a closed gap counted from the violation.

**Fix.** It counts from the gap's end, if that is later.

**Tests.** Now `GapScenariosTest.aViolationWaitsForADismissalHoweverLongAgoItsGapEnded`.

**Since then** held-back violations never expire, however late the dismissal ([W7](W7-held-back-fills-memory.md), [N825](N825-replaced-text-drops-held-back.md)).

## The vouch

**Found by** a model that read the code, and then reproduced it on real processes.

**How it showed.** One node was gone and the other had only a snapshot. The only way on was `node vouch`. An acknowledged `open` was lost with no gap, and its `shut` was a violation.

**Cause.** A true vouch makes no gap, and the node cannot tell a true one from a false one. The operator, who knew, had no way to say it.

**Fix.** `node vouch N --restored`, which `status` mentions. The segment that such a seal opens records how long the log was, and later segments inherit that. Any primary that finds
nothing committed past that point logs a gap of every type, from its frontier until now, in its first entry. So a crash between the seal and that entry cannot lose the gap.

**Test.** `VouchesTest.aRestoredDiskMakesAGapAndATrueOneDoesNot`.

**Cost.** One more number in each segment of the map.

**Left.** Verdicts that only the lost disk stored are gone, and readers are told ([N180](N180-restored-verdict-log-reuses-cursors.md)). A plain vouch for an old disk is still the operator's error, which nothing can detect.
