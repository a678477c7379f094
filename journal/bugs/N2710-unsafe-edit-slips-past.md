# N2710: an unsafe edit slipped past the check for instances

State: fixed

**Found by** a tester, which is a model, with `finds/teams/unsafe_edit_slips_past_check.py`.

**How it showed.** An event was accepted 2.7 s before the edit took effect, and the edit was not refused.

**Cause.** `InstanceCheck` looked only up to its question, and then waited for the rule's whole lag.

**First fix.** Lanes counted the rules' events before and after the check. An event between the second count and the lanes' markers was still not seen.

**Fix.** `InstanceCheck` is gone. `ChangeHazard` refuses by the texts alone, whether or not there are instances. A rule that remembers nothing, or is suspended, may still be replaced.

The other way was lanes that can abort a change after marking it. That is a new step in the protocol, and would only serve rules that are idle.

**Test.** `SameFileNameTest.soItIsWithNoInstanceSinceOneMayStartBeforeTheChangeTakesEffect`, `EditsThatNeedFreshTest.theEditIsRefusedAndTheOldTextGoesOn`. Both cases of the script and their controls pass.

**Cost.** Even on an idle cluster, such an edit needs `--fresh`, and replacing all of a file's rules needs `--prune` or `rules remove`. In return the answer is at once, and a dry run always agrees with it.
