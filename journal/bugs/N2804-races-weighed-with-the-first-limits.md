# N2804: after an adjustment, races were weighed with the first text's limits

State: fixed

**Found by** a model that tested release 0.2.0, with `finds/verdicts/adjusted_limit_false_violation_in_race.py`.

**How it showed.** A limit on deposits was raised. A deposit that only the new limit admits raced with a withdrawal, and "overdrawn" was a violation.

**Cause.** `Commutation.additions` and `WindowPlan.isOnlyCounted` read the version's first text. By its guard the deposit added nothing, and so was no racer.

**Fix.** What a sum adds comes from the text in force at its time. Events count as alike only if no text so far can tell them apart. It waits for [level 2](../doubt-and-levels.md).

**Tests.** `IndirectDoubtTest.aSumThatOnlyTheAdjustedLimitAdmitsIsARacer` and `eventsThatAnAdjustedLimitTellsApartDoNotRaceFreely`, and the `ADJUSTED` rows of `EveryHistoryTest`.

**Cost.** A version whose limit has once told counted events apart has more `window:` suspects for the rest of its life.
