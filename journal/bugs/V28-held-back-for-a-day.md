# V28: a held-back violation was forgotten a day after it happened

State: fixed

**Found by** a model that read the code, and then reproduced it on real processes.

**How it showed.** A source was silent over a weekend. Retiring it and dismissing its gap reported only the last day's violations.

**Cause.** The day that a violation waits behind a closed gap counted from the violation.

**Fix.** It counts from the gap's end, if that is later.

**Tests.** `GapScenariosTest.aViolationWaitsForADayFromItsGapsEnd`.

**Left.** A gap that is dismissed over a day after it closed still reports nothing, as `docs/gaps.md` says, and `gaps dismiss` does not say how many had expired.
