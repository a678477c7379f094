# N5601: just after an adjustment, a violation has the old message or none

State: open

**Found by** a tester, which is a model, with a checker that is not in this repository. Under [faults](../promises-checked-for-0.4.0.md), three violations showed a limit of 3, 127 ms after it had become 6.

**How it shows.** No fault is needed. A rule's message shows a window that is in doubt, as `?`, and the rule is adjusted. For about 0.1 s after the change takes effect, violations have the old text's message. If the old guard did not hold, the message is empty.
The new guard decides, so no verdict was false. Over ten adjustments it hit 7 of 366 violations at 5c4ca972, 11 of 399 at 18d8358e, and none of 565 with an exact window.

**Cause.** Read, and not proved. `Judge.messageOf` takes the step again to find what to show as `?`. It uses the tracker's text, which moves past an edit only when `Editions.pass` is called.

**A wrong guess.** The same stale text might judge a key with a dropped event, which would be a false violation. With a rule that has no window it did not, in 440 violations.

**Fix.** None yet. **Test.** None yet.
