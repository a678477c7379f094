# N8956: an edit during a roll from 0.4.0 lost what there was to look up, and failures had no verdict

State: fixed

**Found by** a model tester, which saw half of the failures without a verdict, and was traced in two runs on three nodes.

**How it showed.**

| Edits were taken by | Failures with no verdict |
|---|---|
| Any node, starting while all ran 0.4.0 | 87 of 1,036 in one rule of three. The users of all of them seem to date from before an edit that 0.4.0 had taken |
| The first upgraded node only | 263 of 1,250 in two rules of three, for as long as the run lasted |

**Cause.** A copy on 0.4.0 [hands no look-ups on](N6956-twins-differ-during-the-upgrade.md). When it is upgraded it keeps that state, and when twins that differ are reunited, either may win. So the origins were lost for good, though `apply` had promised them. The first row is the bug of 0.4.0 itself.

**Fix.** While any member runs an older release, `apply` refuses an edit that would hand look-ups on, unless it is `--fresh`. Adjustments, new rules, removals and suspensions are taken as before.

| Not used | Why |
|---|---|
| Refusing until the upgrade is finalized | A cluster may stay at level 3 for long, and loses nothing there |
| Letting the twin that has the origins win | Both twins may have run 0.4.0 at the edit |

**Test.** `TooOldNodesTest.aRuleWithALookUpIsNotChangedWhileANodeWouldNotHandItOn`. In the second run again, edits were refused until the roll had ended, and each of 1,248 failures had a verdict in all three rules.

**Left.** A node that still runs 0.4.0 takes such an edit, as it always has.
