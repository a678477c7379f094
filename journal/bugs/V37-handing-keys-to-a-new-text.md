# V37: an edit blamed a child, left hosts unwatched, or never reached a busy key

State: partly fixed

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

**Cost.** After a limit is raised by a change, each key that passes the old one may get one suspect. After that suspect its total starts from the edit, behind the `past` gap. A busy key that keeps
the old limit of a total keeps the old version running. A failing line that only reads, such as an audit of the total, does not end a lingering instance, and may give more suspects.

**Left.** In three cases a step breaks both texts, and only the rule's `past` gap, which names no binding, tells of it. Each has a case in `EditsKeepTheirPromiseTest` that is expected to fail.

| Case | Test |
|---|---|
| The key has no instance at the edit | `soIsAKeyThatHadNoInstance` |
| A lingering instance ends with its first suspect, so the key's next failures may get no verdict | `eachFailureOfALiveInstanceHasAVerdictOfItsOwn` |
| The old instance has ended, and the new text is out of step: [N171](N171-edit-shifts-a-keys-rounds.md) | `aKeyIsStillToldOfOnceItsOldInstanceHasEnded` |
