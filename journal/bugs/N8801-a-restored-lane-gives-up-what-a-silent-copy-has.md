# N8801: a restored lane gave up entries that its silent other copy had

State: fixed

**Found by** a model that read the fix of [N8251](N8251-a-damaged-head-gives-up-a-restored-lane.md). The simulator then showed it.

**How it showed.** The longer copy had a damaged head, and had to read older entries from the other. That one did not answer for 10 s. The lane gave up all its entries, as a `vanished` gap.

**Cause.** `Failover` counted 10 s without an entry, and took no answer for the answer "I do not have it".

**Fix.** The 10 s count only while the other copy answers, or after an operator has given it up with `vouch --restored`. The repair of a sealed segment already asked the same of `LogReader`.
It can only keep more entries.

**Test.** Both cases of `RestoredFoldersTest.itGivesUpNothingThatASilentCopyMayHaveUntilAnOperatorDoes` failed before.

**Cost.** If the other node dies for good in those seconds, the lane waits for an operator, as it does if that node never starts.
