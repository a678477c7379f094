# N7605: PagerDuty's alerts were never triggered, opened again, or left open, and a page waited a minute

State: fixed

**Found by** a tester, which is a model. Against a mock, there were four ways.

| When | What happened |
|---|---|
| A violation was acknowledged during 4 s of 503s | It was never triggered |
| One 503 came among the resolves after an outage | Two resolved alerts paged again, and four went into a shared one |
| A failover followed over 100 resolutions in an outage | 9 of 10 alerts stayed open |
| A violation came behind 109 resolves, or the suspects of 40 rules | It paged after 66 s, or 19 s |

**Cause.** One for all four: endings were calls at the tail of whichever notification came next. So they could precede their trigger, their failure retried that notification's triggers, they held up the next, and nothing stored them.

**Fix.** Each alert has what is wanted and what was told, and both are stored before the cursor moves. A resolved alert is kept until its room is needed. The calls for endings, suspects and mass loss are put off, and the courier makes two between notifications, with a back-off of their own. Suspects hold the cursor until they are told.

An ending is still sent for an alert whose trigger has only failed, since a trigger whose answer was lost may have opened it. It is sent again after the trigger that is accepted.

**Test.** In `PagerDutyTest`: `aViolationThatIsAcknowledgedWhileItsTriggerFailsIsStillTriggered`, `noRepeatOpensAResolvedAlertAgain`, `theNextCourierTellsTheEndingsThatTheCursorHasPassed`, `aViolationPassesTheCallsForEndingsAndSuspects`, `anEndingThatIsRefusedHoldsUpNoOther` and `anEndingThatIsReadBeforeItsViolationIsSentOutlastsThousandsOfOthers`.

**Cost.** The stored list has format 2, from level 4. Below that, a failover still forgets endings that were not told.

**Left.** Violations keep their order, so one still waits for the triggers of those before it, at 0.6 s each.
