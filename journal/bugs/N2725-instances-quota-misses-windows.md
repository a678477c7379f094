# N2725: the `instances` quota does not see windows

State: open

**Found by** a tester, which is a model, at commit c0e276ff, with `finds/teams/quota_misses_windows.py`. This is its account. No fix has been merged.

Misleading. Plain use. `quota_misses_windows.py`: 2 of 2 runs.

`at most 257 times in any 1d` over 5,000 keys shows 0 instances against a quota of 100, with no warning. **Cause:** `RuleShares.Account.instances` sums only states. **Fix:** count the keys of windows and look-ups.
