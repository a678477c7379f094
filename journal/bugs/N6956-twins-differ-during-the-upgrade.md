# N6956: twins of two releases differ, and a failure across an edit of a rule with a look-up has no verdict

State: fixed

**Found by** a tester, which is a model, at a63be05f. It rolled three nodes from 0.3.0 and back and forward again, under rules with windows and look-ups that were edited every few seconds.
A slow roll from 0.4.0 showed both halves again, with seed 990001. They are two bugs, and only the first has to do with the upgrade.

## Twins differ

**How it showed.** Nodes logged "and its twin differ. Verdicts of this shard may be wrong", 20 times in that roll. A roll with no edits logged it too, for 15 s after a restart had made a `delayed` gap. No violation was false.

**Cause.** A digest covers the marks and cases that keep track of doubt. This release omits marks that 0.4.0 keeps, and settles more cases. So any gap parts the two. Nothing reunited them either, since a state counted as upgraded only if its format was older.

**Wrong guess.** That edits were needed. They only make a gap, the rule's past.

**Fix.** A digest carries its sender's highest level, in the upper bits of `upgrade`, and a difference between two releases is not reported. The value is negative, which 0.4.0 already takes as a twin that will come to fetch its state.
A checkpoint names its writer's highest level, and one from another release counts as upgraded. So twins that differ once both run one release are reunited as after a change of format.
Beside a twin of another release, a violation takes the place of its suspect in the verdict log. A special case for the digests of windows is gone.

| Not used | Why |
|---|---|
| Keeping the marks of 0.4.0 below level 4 | It is a second analysis, and every later change to doubt would need one too |
| Comparing nothing below level 4 | A cluster may stay there for long, with one release |
| Asking the map which release the twin runs | The map may lag a restart |

**Test.** `TwinsOfTwoReleasesTest`.

**Cost.** While twins run two releases, nothing notices if they truly differ. Afterwards one may copy the other's state, and that hides a true difference once.

## A failure with no verdict

**How it showed.** `spend` sums what a user's sessions have used, and finds the user by a look-up of the session's login. Three bills, 1.4 to 4.9 s after a change of its window and limit, broke both texts and had no verdict.

**Cause.** Each user had logged in 0.06 or 0.56 s before the edit, and used the session only after it. The new text starts with nothing to look up, so it saw none of those events.
The old text saw them all, but it follows only keys whose windows were in use at the edit. A tester had met the same on 0.4.0 alone, and filed it under [V37](V37-handing-keys-to-a-new-text.md).

**First fix.** The old text also followed a key from its first event whose match was from before the edit. That reached only lines that read a window. A model that attacked it found no verdict for other lines, nor for `at most N times in any T`.

**Fix.** The new text [inherits the old one's origins](../inherited-look-ups.md), so it sees those events, and a failure is a suspect that names its past. Where the old text has not kept what the new one needs, `apply` refuses the edit unless it is `--fresh`. The first fix is gone.

**Tests.** `EditedLookupsTest.soItDoesInARuleWithNoWindow` was an expected failure. `ChangedLookupsPropertyTest` demands a verdict for each failure that needs only matches from before the edit, and fails without the fix.
It also compares verdicts across cuts, restarts and spills. `InheritedLookupsTest` has an old text that waits for a source, and `RefusedEditsTest` the refusals.
One case of `EditedLookupsTest` demanded that the old text goes on running. It now demands that it holds nothing, and the same suspect.
