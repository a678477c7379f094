# N3930: a renamed optional field read as absent, and gave false violations

State: fixed

**Found by** a model that looked for the mistake of [N2703](N2703-renamed-event.md) elsewhere, with `finds/teams/renamed_optional_field.py`.

**How it showed.** `note: optional text` became `reason: optional text from "note"`. `apply` printed no note. A Java emitter went on sending `note`, and `not has(reason)` failed each of its events.

**Cause.** Emitters go by names, and not by `from`. A required field that they lack is a gap, but an optional one is absent.

**Fix.** `DeclarationEdits` refuses that edit. It passes once the new name has been declared beside the old, which is when emitters can be changed. Asking lanes who still sends the old name would not do, since they do not report fields.
The note for a new `from` of an optional field said that other events are refused. It now says that the field reads as absent.

**Test.** `TeamRulesTest.anOptionalFieldIsRenamedOnlyInTwoSteps`. The script failed before the fix. It and its control pass.

**Cost.** Such a rename takes two changes, even if all sources post JSON.
