# N2924: trends count withdrawn violations

State: fixed

**Found by** a tester, which is a model, at commit c0e276ff. It has no script.

Seen in a real browser, on three nodes with `examples/tallyfin.rules`.

**Steps.** Have a late event withdraw a rule's only violation, and open its trends.

**Expected.** None, or one that is marked as withdrawn.

**Got.** "Violations 1 in all".

**Cause.** Trends counted stored verdicts by kind, and a withdrawn violation stays stored.

**Fix.** A withdrawal has its violation's time, and takes one off that bar.

**Test.** `ConsoleTruthTest.trendsLeaveOutAViolationOnceItIsWithdrawn`, in Chromium on real nodes. It failed before the fix.
