# N8560: a guard on `time` ignored the bound of a dropped event, and gave a false violation

State: fixed

**Found by** `AlikeRacersPropertyTest`, at seeds 528 and 2046, once it dropped events. A model tester found it on a cluster at the same time.

**How it showed.** A rule fails if `time - last > 2s`. A beat with a bound of 50 ms is dropped, and the next comes 2.04 s after its stamp. That was a violation.

**Cause.** Races weigh such a guard against the times in the row, which lacks the dropped one and so failed by far. The reasoning about drops has that time, and took it as exact. It allowed for bounds only where the row did not fail.

**Fix.** Where drops have made the true instance other than the row, each failing move is tried again with the step's time off by the worst bound since, and by that again or by as far as a racer may lie beyond the step. Seed 579 needed the racer. If that may spare it, it is a suspect.

A dropped event can also be the [alike racer](N8559-a-guard-on-time-ignored-alike-racers.md) that takes a row's step. That fix had left those out, as the tester and seed 2919 showed.

**Not used.** A suspect whenever such a rule's times are inexact, as where the row does not fail. Every long silence after a drop would then be one.

**Test.** `StoredTimesTest.aDroppedEventsBoundCountsToo` failed before, and so did those seeds. With a drop in every trace, the property test then passed 10,000 seeds of each of thirteen rules.
