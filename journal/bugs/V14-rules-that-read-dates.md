# V14: rules that read dates

State: partly fixed

**Found by** models that reviewed the docs and the simulator's oracle, and reproduced it in the simulator and on real processes.

| How it showed | Fix | Test |
|---|---|---|
| A false violation with 0.9 s of skew | Dates are in doubt from 100 ms | `ClockHolesTest.clusterTimeIsUnderASecondAheadOfTheCalendar` |
| `floor(time / 1s) > ends` was not taken to read a date | Rounding, multiplying or dividing an instant does | `DatesTest` |
| A restarted leader said for 2 s that there was no skew | It sets the skew with its election | `ForgottenSkewTest` |
| A rule that once read dates only ever suspected | Only the version that judged is asked | `WrongClocksTest.aRuleThatNoLongerReadsDatesGivesViolationsThoughTheDateIsWrong` |

**Cost.** Such rules only suspect from 100 ms of skew, where it was 1 s.

**Left.** Under skew every violation of such a rule is a suspect, even one that the skew cannot explain, and the skew is that of the moment of publishing. So twins may publish one ID with
two meanings, of which the log keeps the first. The skew belongs in the lanes' logs, as a margin on `time`. That was not tried.
