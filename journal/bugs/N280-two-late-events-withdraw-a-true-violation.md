# N280: a key's second late event withdrew a true violation that neither could avert

State: fixed

**Found by** a model that tested the fix of [V11](V11-withdrawals-that-never-came.md) on real processes. It was never released.

**How it showed.** A newcomer brought a late `lock` and `unlock`. The violation of a later `lock` and `open` was withdrawn. After any old gap of a rule with no timer, one late event did the same.

**Cause.** After a drop, a late event or a gap, only the failing step of the evidence was trusted.

**Fix.** The evidence's events did come, whatever states they met. So the search keeps them, and gives up only their states, its earlier deadlines, and events that race with a later step.

**Test.** `LateEventsInRacesTest.noLateEventAvertsWhatALaterOneMadeCertain`, which fails without the fix.

**Cost.** None.
