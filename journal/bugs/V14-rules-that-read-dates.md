# V14: rules that read dates

State: partly fixed

**Found by** models that reviewed the docs and the simulator's oracle, and reproduced it in the simulator and on real processes.

| How it showed | Fix | Test |
|---|---|---|
| A false violation with 0.9 s of skew | Dates are in doubt from 100 ms | `ClockHolesTest.clusterTimeIsUnderASecondAheadOfTheCalendar` |
| `floor(time / 1s) > ends` was not taken to read a date | Rounding, multiplying or dividing an instant does | `DatesTest` |
| A restarted leader said for 2 s that there was no skew | It sets the skew with its election | `ForgottenSkewTest` |
| A rule that once read dates only ever suspected | Only the version that judged is asked | `WrongClocksTest.aRuleThatNoLongerReadsDatesGivesViolationsThoughTheDateIsWrong` |
| A step was judged by the skew at the moment of publishing, so one ID had two meanings in 1% of seeds, and a backlog was judged by the wrong skew | The first lane logs each stretch of skew as a notice, 4 s ahead, and shards keep them in their checkpoints (`Skews`) | `ClockHolesTest.aDateIsJudgedByTheSkewAtItsStep`, and the simulator without its exemption |

**Cost.** Suspects go on for up to 4 s after a skew has ended, and their reason no longer gives its size, which `status` does. Notices have a new reason, which older nodes cannot read. Such rules only suspect from 100 ms of skew, where it was 1 s.

**Left.** Under skew every violation of such a rule is a suspect, even one that the skew cannot explain, and it is never confirmed. Telling them apart means running the rule a second time with `time` shifted.
That was not tried. `ClockHolesTest.aDateThatIsFarBeyondTheSkewIsStillAViolation` shows it, and is expected to fail.

My first test of the logged skew restarted the nodes, and passed without the fix too. The present one delays the verdict by a straggler, and fails without it.
