# N8453: after `restore`, the past ended before the applications had reached the new cluster

State: fixed

**Found by** a tester (a model), on real processes.

**How it showed.** A backup was restored, and the applications were pointed at the new cluster 15 s later. A refund of a charge from in between was a violation. After a plain `rules apply` it was a suspect.

**Cause.** A restored cluster called every type used, so that each had a past. But a past [lasts until the first event](N5200-first-day-blames-the-past.md) only for types that are unused.

**Fix.** Where every type has a past anyway, only events that this cluster has accepted end it. A restored cluster counts as such even if the one before it was founded with `--no-past`, which is no longer true of it.

**Test.** `FirstDayTest.soItDoesInAClusterThatWasRestoredFromABackup`.
