# N5601: just after an adjustment, a violation had the old message or none

State: fixed

**Found by** a tester, which is a model, with a checker that is not in this repository. Under [faults](../promises-checked-for-0.4.0.md), three violations showed a limit of 3, 127 ms after it had become 6.

**How it showed.** No fault was needed. A rule's message showed a window that was in doubt, as `?`, and the rule was adjusted. For about 0.1 s, violations had the old text's message. If the old guard did not hold, the message was empty.
The new guard decided, so no verdict was false. Over ten adjustments it hit 7 of 366 violations at 5c4ca972, 11 of 399 at 18d8358e, and none of 565 with an exact window.

**Cause.** `Judge.messageOf` takes the step again to find what to show as `?`, with the tracker's text. An idle tracker sees no events, so it took in an edit only when the rule's cut next moved.

**Fix.** `Doubts.raised` takes in the edits up to every failure, and not only up to one that is near a gap.

**A wrong guess.** The same stale text might judge a key with a dropped event, which would be a false violation. It cannot: a drop takes in the edits, and a tracker with a case sees every event while an edit lies ahead.

**Test.** Both cases of `WindowScenariosTest.aViolationJustAfterAnAdjustmentHasTheNewMessage` failed without the fix. On real nodes, none of 472 violations over ten adjustments had another text's message.
