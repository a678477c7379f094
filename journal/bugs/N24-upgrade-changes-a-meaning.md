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

The second kind is what the reproduction counted. Each has a failure that was not yet reported, at or before this step. The rule for gaps would allow that, but no gap is reported.

**Fix.** Twins go on from one checkpoint ([V42](V42-upgrade-from-the-first-release.md)). The engine keeps the cut at which 0.1.0 left it. `Caveats` makes a suspect of a second outcome, if the
first is from before that cut and a hidden round could still be open. Later, any hidden round has timed out unreported, so the violation is true either way. In the same
search, every violation that is left of this form has a failure of its own under the new meaning, at or before it.

**Built and dropped: ending such instances under the old machine.** It passes the reproduction, and is worse for users. `hold capture` &#124; `hold release` becomes a violation though the sentence
is kept, and a key with no `for` is never again watched for timeouts. `oneLineRulesOfTheFirstReleaseKeepTheirInstancesAndVersions` failed, rightly. That test and the reproduction cannot both
pass: the stored instance is the same with and without a hidden hold, and one demands the timeout that the other forbids.

**The silence.** A hidden round that times out with no further trigger had no verdict, and one that met a trigger shifted the key's next round. The rule reported no gap. Now each shard reports one `inconclusive` with no binding, at its own cut,
for each form whose machine differs from that of 0.1.0. That includes the forms in which one event plays two parts. An earlier attempt wanted the shards to agree on one verdict, which nothing needs.

On real nodes the first reproduction still fails, since it counts lawful suspects. A model found the second one's oracle loose, and it now demands all of this: a verdict at each failure's step, or the notice; equal lists from a key's first
round that both meanings share; that a violation which `check` lacks is its key's first since the cut, and has an unreported failure of its own; that suspects are second outcomes within one `within` of the cut; and that no step is both.
It passes. Of 869 verdicts, 10 were suspects and 5 shifted timeouts, and 20 failures had only the notice.

**Tests.** `OldDataFoldersTest.anOutcomeOfARoundThatTheFirstReleaseMayHaveOverlookedIsNoViolation` and `anOutcomeIsAViolationOnceNoOverlookedRoundCanBeOpen`. `aRuleSaysThatAnOverlookedRoundMayHaveTimedOut` failed without the notice. The first two replace the test that was
expected to fail, which demanded a verdict for a round that keeps the sentence. `StoredForms` now demands a suspect for the two such forms of 0.1.0, whose rounds last a century.

**Cost.** For one `within` after the upgrade, a true second outcome of an old instance is a suspect. A snapshot's head may have one more number.

**Under load.** A model's strict script for this failed five runs of nine on a busy machine, and was not kept. Another read the code for a cause, and did not run it again. It found no false violation of this release, and two ways to break that script's demands:

- The upgrade starts from a checkpoint, so both releases judge the steps after it. A second outcome there keeps the violation that 0.1.0 stored, and gets a suspect too.
- Twins that each upgrade their own checkpoint have different cuts until one takes the other's state. One step may then be a true violation in one, and a suspect in the other.

**Left.** Only what no design can know, which the README's Limits state. `hold capture` and `hold capture hold` leave the same stored instance, and the log before the checkpoint is gone. So the missed failure cannot be given its binding, and a suspect for every such
instance would blame each settled hold. A cluster that baf7057 upgraded has no record of the cut, and gets no notice.
