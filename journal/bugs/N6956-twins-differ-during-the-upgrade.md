# N6956: twins of two releases differ, and a failure across an edit of a rule with a look-up has no verdict

State: partly fixed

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

**Fix.** The old text also follows a key from its first event whose match is from before the edit. In a chain, that is any match whose own look-ups can reach back so far. A failure is then a suspect whose reason starts with `edit:`.
It needs no level, since it only adds suspects.

| Not used | Why |
|---|---|
| The old text follows every key | After a limit is raised, keys that the new text sees whole would get suspects for as long as the look-up lasts, which may be 30 days |
| The new text takes over the old one's matches | It would close what is left, and was weighed but not built. The two texts have cuts of their own, so the old would have to keep its table as of the edit until the new got there, also in checkpoints. A text keeps only the fields that it uses, too |

**Test.** `EditedLookupsTest`, two of whose cases failed before. The reference interpreter has the same rule, so the property tests and the simulator compare it.

**Cost.** A replaced text with windows and look-ups now always runs for its longest duration, also with empty windows.

**Left.** A rule with look-ups and no window. The old text would have to start an instance after the edit, and some twenty places take "replaced" to mean "starts nothing". The rule reports its `past` gap, and that it found `no match:`.
`EditedLookupsTest.soItDoesInARuleWithNoWindow` is expected to fail.

A model that attacked this fix found the rest wider than first written. In a rule that has a window, a failing line that reads none still has no verdict, and nor has the one-line `at most N times in any T`.
