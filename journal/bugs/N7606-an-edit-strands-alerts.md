# N7606: an edit of a rule's severity, owner or shadow mode left its alerts open for ever

State: fixed

**Found by** a tester, which is a model. PagerDuty took `--severity critical`. The rule was edited to `warning` while it had an alert, and the resolution never came.

**Cause.** A resolution has the labels of its own time, and destinations filtered it by those. Withdrawals and acknowledgements copy their violation's labels, so they were not affected.

**Fix.** `HeardRules` stores of which rules a destination has had violations. It gets their resolutions whatever the labels, until the violations from before the edit have left the log.

**Not used.** Giving only the pagers every ending, which leaves webhooks and Slack as they were. Giving all of them every resolution, which shows each owner's to all. Remembering slices, which no storm fits.

**Test.** `CourierTest.aResolutionFollowsItsViolationThoughTheRuleHasOtherLabelsByThen`.

**Cost.** Up to 4 KiB for each destination. After such an edit it also gets resolutions of violations that it never had.

**Left.** A rule counts from its first violation that 0.5.0 delivers.
