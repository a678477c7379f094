# N24: the upgrade from 0.1.0 changes the meaning of `followed by ... never both` in mid-instance

State: partly fixed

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

On real nodes the reproduction therefore still fails: of 887 verdicts, 5 timeouts were in neither `check`, and it also counts the 26 suspects. With the sentence as its oracle it passes, and twins agreed. A model that reviewed that oracle found it
loose: it demands only what both releases give, lets any earlier failure pay for a violation, and does not check suspects. It has not been tightened.

**Tests.** `OldDataFoldersTest.anOutcomeOfARoundThatTheFirstReleaseMayHaveOverlookedIsNoViolation` and `anOutcomeIsAViolationOnceNoOverlookedRoundCanBeOpen`. They replace the test that was
expected to fail, which demanded a verdict for a round that keeps the sentence. `StoredForms` now demands a suspect for the two such forms of 0.1.0, whose rounds last a century.

**Cost.** For one `within` after the upgrade, a true second outcome of an old instance is a suspect. A snapshot's head may have one more number.

**Left.** The reviewer found the first three in a run on real nodes that the loose oracle passed.

- A hidden round that times out with no further trigger gets no verdict, and the rule reports no gap. That can be after the upgrade: a hold 2.8 s before it timed out 2.2 s after it.
- A hidden round shifts the key's next one. A key that timed out at -0.2 s and at 6.1 s had one verdict, at 2.2 s, though its second round began after the upgrade.
- What 0.1.0 judged since its checkpoint is judged again, and 18 of its stored violations got a suspect too. That is [N174](N174-upgrade-repeats-violations-as-suspects.md).
- In forms where one event plays two parts, an instance that 0.1.0 left in the wrong state fails as it would have there.
- A cluster that baf7057 upgraded has no record of the cut.

The stored instance cannot tell which keys have a hidden round. One `inconclusive` with no binding for each such rule would end the silence. It was not built: each shard has a cut of its own, they would
have to agree on one verdict, and no tester was left to try it. `OldDataFoldersTest.aRuleSaysThatAnOverlookedRoundMayHaveTimedOut` demands it, and is expected to fail. The last two rows have no test.
