# N2725: the `instances` quota does not see windows

State: fixed

**Found by** a tester, which is a model, with `finds/teams/quota_misses_windows.py`.

**How it showed.** `at most 257 times in any 1d` over 5,000 keys showed 0 instances against a quota of 100, with no warning.

**Cause.** `RuleShares` summed only the instances in states. Windows and look-ups are kept beside those.

**Fix.** The quota, its warning and `teams list` count their keys too. A rule's status has them as `remembered_keys`.

**Test.** `TeamRulesTest.theKeysOfWindowsAndLookUpsCountAsInstances`. The script and its control pass.

**Cost.** A key with a window and an instance counts twice. A team that was under its quota may now be over it. A shard's status has one more component, which 0.2.0 skips.
