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
| A token that had expired decades ago was only a suspect under 5 s of skew | The notices give the skew's size, to a power of two. The failing event's comparisons with the date are worked out over that range and 1 s more, and if none can change, the violation stands (`DateMargin`) | `ClockHolesTest.aDateThatIsFarBeyondTheSkewIsStillAViolation`, `DateMarginTest` |
| `time - ends > 0` was not taken to read a date, and so could be a false violation | Only a variable that is compared with 0 is taken to be tested for "never" | `DateMarginTest` |

**Cost.** Suspects go on for up to 4 s after a skew has ended, and their reason no longer gives its size, which `status` does. Notices have a new reason, which older nodes cannot read. Such rules only suspect from 100 ms of skew, where it was 1 s.

**Left.** That works only for an event that changes no instance, whose dates are its own fields, in a rule whose instances do not depend on the date. Under skew every other violation of a rule that reads dates is a suspect, and is never confirmed.
That includes every `at` deadline, which `ClockHolesTest.andSoIsADeadlineThatIs` shows, and is expected to fail.

An attempt to judge those from a verdict's evidence failed on paper. If cluster time is ahead, the event that would have been in time comes after the verdict. If it is behind, an earlier deadline of the binding would have fallen sooner, and
the events in between would have met another state, which no evidence records. So it takes a second run of the rule with `time` shifted, from the start of the skew, which was not built.

A second attempt took only a deadline that is long past when its state is entered, as in that test. That fails too. Had the binding's earlier lease lapsed a second before, then on the other date it would still run, the new lease would be ignored, and one return
would save both. So even this needs to know of an instance that has ended, which no verdict does. The answer meanwhile is a suspect, and never false. Since [V13](V13-timers-forget-clock-error.md), with rules that measure over an hour, it stays one until cluster time is reset.

My first test of the logged skew restarted the nodes, and passed without the fix too. The present one delays the verdict by a straggler, and fails without it.
