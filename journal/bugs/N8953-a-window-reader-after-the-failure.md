# N8953: a window's reader that followed a failure in its source kept its stamped sum in other orders

State: fixed

**Found by** a model tester, on real processes, with no fault.

**How it showed.** A vague source has a charge of 8. An exact one has a charge of 3, which fails as the second, and then a review that ends the instance if the sum is under 7. In the order 3, review, 8 nothing fails. It was a violation.

**Cause.** Replays give each event its stamped windows, so a failure is a suspect if a reader of a window may have come before it. The review surely follows the failing charge. But in the other order the failure is that of the 8, which the review may precede.

**Fix.** If a failure stands only because other orders fail at another step, each later reader counts that may have come before the last of those, whatever its source.

**Test.** `IndirectDoubtTest.aReaderThatFollowsAFailureMayPrecedeTheRivalThatWouldFailInstead` failed before, as did the tester's script.

**Cost.** Such a failure is a suspect also where the reader's value would not have mattered.
