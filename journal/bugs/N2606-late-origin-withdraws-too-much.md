# N2606: a late event of a look-up withdrew violations from before it, or beyond its reach

State: fixed

**Found by** a model that tested release 0.2.0, with `finds/record/late_lookup_event_withdraws_earlier_violation.py`.

**How it showed.** A late login withdrew a violation from 0.6 s before it, and one from 6 s after it under `within 2s`. A silent source's late events withdrew 54 true violations.

**Cause.** Its gap was rounded out to whole seconds, so it began before the event and before the silence. And `Lookups.couldSpare` ignored the times.

**Fix.** The gap starts with the event's bound, and later events of that second share it. In a rule with no instances, it withdraws nothing beyond the look-ups and windows. With instances, later steps can carry its effect on. It waits for [level 2](../doubt-and-levels.md). [N1523](N1523-doubt-from-look-ups.md) is about other keys.

**Test.** `IndirectDoubtTest.aLateOriginWithdrawsNoViolationFromBeforeItOrBeyondItsReach`. **Cost.** Late events that come newest first make a gap each.
