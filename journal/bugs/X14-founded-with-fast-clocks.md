# X14: after a founding with fast clocks, a missed date is only a suspect

State: open

**Found by** a model that tested the product as a user.

A cluster that is founded with wall clocks 10 minutes fast stays ahead once they are put right, since cluster time never goes back, and leans only towards clocks within a minute.
Doubt should then reach as far as the skew, and no further. So a date that is missed by an hour, by either clock, should be a violation.

| The rule reads the date | It gives | Test in `WrongClocksTest` |
|---|---|---|
| In a condition on the failing event's own field | A violation | `afterAFoundingWithFastClocksAnEventAnHourPastItsDateIsAViolation` |
| As a deadline, with `at` | A suspect, which is never confirmed | `afterAFoundingWithFastClocksADeadlineAnHourPastIsAViolation`, which is expected to fail |

No alert is false or missing: the first test also demands the deadline's verdict.

**Cause.** It is what is left of [V14](V14-rules-that-read-dates.md), which has the two attempts that failed. A verdict does not record enough to judge a deadline on another date. That takes a second run of the rule with `time` shifted, which was not built.

Since [N4184](N4184-one-wrong-clock-founds-the-time.md), one fast clock no longer brings this about. It takes most of them, as in these tests, and then no founding can know better.

**Meanwhile.** Check the clocks before founding a cluster, or [reset cluster time](../../docs/reference/operations.md#cluster-time).
