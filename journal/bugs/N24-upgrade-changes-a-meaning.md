# N24: the upgrade from 0.1.0 changes the meaning of `followed by ... never both` in mid-instance

State: fixed

**Found by** a model that compared a cluster's verdicts across an upgrade with the `check` of both releases.

**How it showed.** Twins differed, and 11 of about 885 violations were in neither release's `check`.

**Cause.** The form's machine changed under the same version. Release 0.1.0 ignored a trigger after an outcome, and now that starts a new round. So a stored
"after capture" may hide an open round. A model ran 26 forms on 100,000 random traces each, with the machine switched at a random time. Only this form gave violations that
are in neither `check`. They are of two kinds:

| Trace, with the upgrade at the bar | Verdict | By the rule's sentence |
|---|---|---|
| `hold capture hold` &#124; `release` | "release after capture", as in 0.1.0 | False, while the hidden round is open |
| `hold capture hold` &#124; `hold`, and no outcome | A timeout, 5 s after the last hold | True. `check` gives the same failure 5 s after the hidden hold, and 0.1.0 gives none |

The second kind is what the reproduction counted. It is the rule for gaps: a failure that was not yet reported, at or before this step.

**Fix.** Twins go on from one checkpoint ([V42](V42-upgrade-from-the-first-release.md)). The engine keeps the cut at which 0.1.0 left it. `Caveats` makes a suspect of a second outcome, if the
first is from before that cut and a hidden round could still be open. Later, any hidden round has timed out unreported, so the violation is true either way. In the same
search, every violation that is left of this form has a failure of its own under the new meaning, at or before it.

**Built and dropped: ending such instances under the old machine.** It passes the reproduction, and is worse for users. `hold capture` &#124; `hold release` becomes a violation though the sentence
is kept, and a key with no `for` is never again watched for timeouts. `oneLineRulesOfTheFirstReleaseKeepTheirInstancesAndVersions` failed, rightly. That test and the reproduction cannot both
pass: the stored instance is the same with and without a hidden hold, and one demands the timeout that the other forbids.

On real nodes the reproduction therefore still fails: of 887 verdicts, 5 timeouts were in neither `check`, and it also counts the 26 suspects. With the sentence as its oracle it passes: each violation
since the upgrade had a failure of its own, none that both releases give was lost, and twins agreed.

**Tests.** `OldDataFoldersTest.anOutcomeOfARoundThatTheFirstReleaseMayHaveOverlookedIsNoViolation` and `anOutcomeIsAViolationOnceNoOverlookedRoundCanBeOpen`. They replace the test that was
expected to fail, which demanded a verdict for a round that keeps the sentence. `StoredForms` now demands a suspect for the two such forms of 0.1.0, whose rounds last a century.

**Cost.** For one `within` after the upgrade, a true second outcome of an old instance is a suspect. A snapshot's head may have one more number.

**Left.** What 0.1.0 judged is not judged again. A hidden round that times out with no further trigger is not reported, as in 0.1.0. In forms where one event plays two parts, an instance that
0.1.0 left in the wrong state fails as it would have there. A cluster that baf7057 upgraded has no record of the cut.
