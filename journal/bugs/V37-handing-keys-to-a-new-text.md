# V37: an edit blamed a child, left hosts unwatched, or never reached a busy key

State: fixed

**Found by** models that tested rule changes on real nodes, and that followed up suspicions from reading.

**How it showed.** After an edit, an exempt card of a frozen account got violations that neither text gives. Raising a heartbeat's period left every
running host unwatched until its next `started`. And a key in a cycle of two states, or with a total that has no timer, kept the old limit for ever.

**Cause.** One test decided when an old instance is forgotten: it would enter its present state again. That asked neither whether the new text
takes the key up, nor whether the old one gets it back as a copy of its parent, and it missed every other way to stay alive.

**Fix.** `Handover` decides, for the compiled rule and for the reference interpreter. An instance is forgotten only if the newest text starts one on
the same event, and never in a state that a child can be in. It is now also forgotten at a line that starts a cycle afresh, and where a total with
no timer is reset, since nothing is lost there. A further edit decides anew.

A hidden state for forgotten children was considered. It changes the widths of rows while their rule runs.

**Tests.** `RuleEditsTest`, from `aRunningHostIsStillWatched...` to `aTotalWithNoTimer...`. They fail without the fix. `aKeyGoesToALaterText...` fails only if a further edit does not decide anew.

**Cost.** A host under `beat every ... from started`, and a busy child, stay under the old text, with its limit, until they end.

## Bursts, and totals that are never reset

A sliding window forgot the events before the edit, so a burst that straddled it broke both texts and got no verdict. So did a total that renews its timer. A total with no
way out kept its old limit for ever.

**Fix.** An instance is forgotten only if the new text then behaves as if it had seen the key's past. `Lockstep` tells that from the pairs of states that the two texts can be in.
Otherwise the instance *lingers*: it runs until it would fail, `Caveats` makes that a suspect, and it ends. If the new text is a sliding window, lingering stops after one window. A state with no way
out now lingers too, if the edit changed its lines. With `--fresh` there is no past, so counts start again, and only a state that would be lost lingers
([N102](N102-handover-loses-a-state.md)).

| Not used | Why |
|---|---|
| Moving rows to the new text | The two versions have cuts of their own, and rows would change their widths |
| Counting the later events inside the old window's slots | It is exact, but only for one form with an unchanged `if` |
| Giving an old total the new limit | The old instance does not see the events that the edit added, such as a reset |
| Violations in place of suspects | Raising a limit would raise false alerts |

**Tests.** `RuleEditsTest`, from `aTotalThatIsNeverReset...` to `aRoundThatOwesNothing...`, and `EditsKeepTheirPromiseTest` ([S5](S5-loosened-oracles.md)).

A lingering instance at first ended with its first suspect, so the key's next failures had no verdict. It now goes on, in states of its own ([N171](N171-edit-shifts-a-keys-rounds.md)). Two cases of `RuleEditsTest` demanded a single suspect, and that the old text then stops.
That left a step that breaks both texts with no verdict: in the burst the suspect came a step too early, and in the total the second failure had none. They now demand the exact steps.

**Cost.** After a limit is raised by a change, a key that was live gets a suspect at each step over the old one, until the new text is in step. For a total that is never reset that is for ever, unless the change is `--fresh`.

## Suspects for ever

A live key that was over the old limit of a total with no reset got suspects for ever, though it kept the new text. A total in a rule's first state did not even linger, and kept its old limit. The new text would need the old total, which nothing carries over.

**Fix.** `apply` refuses such an edit unless it is `--fresh` (`HandoverSteps.keepsOldLimitForEver`). The message also offers removing the rule and adding it again, or adding the new text under another name. A lowered limit is refused too, since the texts do not always show which way a limit moves.

**Tests.** `EndlessTotalsTest`, and `EditsThatNeedFreshTest.anEditThatRaisesATotalWithNoResetIsRefusedAndWithFreshLeavesNoSuspects`. The second replaces an expected failure that gave the engine such an edit directly.

## Keys that had no instance

A key that had no instance at the edit can break both texts, and only the rule's `past` gap tells of it.

No design can know which keys those are. Take a limit of 2 in any 5 s that becomes 5 in all. One key had three events last year, and another none. Nothing stored differs. Three events now break both texts for the first, and keep the new
text for the second. The only way to tell of the first is to have the old text judge every key, for as long as the new text remembers, which here is for ever. That was measured on the test's 2,222 edits. Of 8,053 steps
that break both texts it would add the 16 that are missed, and also up to 3,122 suspects of steps that keep the new text. A raised limit would never take effect, so the past stays a gap, as it is for a new rule.

`whatBreaksBothTextsWithNoEventFromBeforeTheEditIsToldOf` checks that this is all that is left: each failure that is missed needs an event from before the edit.

**Fix.** `apply` refuses the usual case: a count or total that reaches further back, unless the edit only lengthens it or also lowers a one-line form's limit (`LongerTotals`). `--fresh` misses the same failures, but by the user's choice.
The message first offers to add the new text under another name, which misses none.

Of 27,253 random edits, 111 that `apply` took had such a failure in their trace. It now refuses 78 of those, and 2,290 more, whose traces had none. Most of the other 33 replace a rule by one of another form, and the two fail at one step by chance.

| Not used | Why |
|---|---|
| Refusing whatever cannot be proved safe | `Lockstep` knows nothing of time, so any text with a timer may be out of step with a key that the other has forgotten. That would refuse nearly every edit |
| The old text follows new keys for a while | Without such a proof it would have to after every edit, and give suspects by a limit that is gone. Some 20 places in the engine take one time for both "replaced" and "starts nothing" |

**Tests.** `RefusedEditsTest.aHigherLimitInALongerWindow` failed before. `EditsKeepTheirPromiseTest.afterAnEditOfALimitAndItsWindow...` shows that the edits of counts which are still taken miss nothing.

**Cost.** Going from 5 in a minute to 100 in an hour needs a new name or `--fresh`. A hand-written total whose limit falls as its timer grows is refused too, since the texts do not show which way a limit moves.

**Left, as a limit in the manual.** Other rewrites, where the new text would have remembered a key that the old one had forgotten. Nothing was changed for these. The promise that what breaks both texts is at least a suspect is made for live keys,
and for any other the past is a gap, as for a new rule. A model that wrote none of the code read the promise in the same way. So the expected failure, which demanded a verdict for such keys too, asked for more than is promised.
`aFailureThatNeedsThePastOfAKeyWithNoInstanceIsCoveredByTheRulesGap` took its place, and demands that the gap is reported wherever such a failure is missed.

## A search that closes it, and was not shipped

[The patch](V37-search-for-forgotten-keys.patch) replaces `LongerTotals` by `ForgottenKeys`. It follows one key through every trace in three runs: the old text, the new text with its whole past, and the new text from the edit on.
`apply` refuses the edit if the first two can fail at one step while the third has never failed. With it the expected failure passes. For rules with parents or windows it is tested, but no proof.

| Edits that no other check refuses | Tried | Refused | With a missed failure in their trace | Of those, taken |
|---|---|---|---|---|
| The test's forms that keep a key busy, seeds 6,000 to 11,999 | 41,817 | 16% | 170 | 0 |
| The test's random rules, the same seeds | 22,462 | 8% | 35 | 0 |
| `examples/*.rules`, with one number doubled or halved, where that is a change | 136 | 43%, and none without it | | |

The last row decided. It refuses another length for any timer that ends a round, such as the README's `after 3m -> done`, unless the key is a `new key`. The manual promises that such edits are taken, with the past as a gap.
Users would pass `--fresh`, which misses the same failures and also drops that gap, so they would be worse off. A miss needs a key that starts a second round at an unlucky time, and is not silent, since the gap is reported.

Some of its refusals are needless, as it does no arithmetic. The search might serve better to choose the edits after which the old text goes on following new keys, for suspects alone. That was not tried.
