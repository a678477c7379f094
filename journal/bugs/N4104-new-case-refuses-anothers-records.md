# N4104: a new case of a record gets the posts for another team's rule refused

State: fixed

**Found by** a tester, which is a model, with `finds/edits/new_case_refuses_anothers_records.py`.

**How it showed.** The owner of a spelling adds a second event with `if`, which has a field that nobody sends yet. No rule uses it, and `apply` says nothing.
Each such record then gets 400, so another team's rule on the first event gives only suspects. It is a variant of [N2711](N2711-one-team-blinds-another.md).

**Cause.** Every field of a new event is required, and a line must fit each event of its spelling. `TeamBounds.checkOthersEvents` compares only the events that others' rules name.

**Fix.** That of [N4060](N4060-rename-requires-an-added-field.md): from level 2, a field that the spelling's earlier events lacked counts as an added one.
The tester then showed that a wrong value still got 400, since the `if` was tried first. A part of a condition that cannot be read now decides nothing, and the line is refused only if a rule needs that field.

**Test.** `ReadingsTest.aRenamedEventNeedsNoMoreFieldsThanBefore`, and `aValueThatOnlyAnUnusedCaseCannotTestGetsNoLineRefused`, which failed before. Both cases of the script and their controls pass.

**Variants (N4160).** A second tester, also a model, got 400 with a field that had been optional, had another type in the first case, or was removed and brought back. The first fix compared only spellings, and only for new names. It now compares types and `optional` too, and a field that one event gives up is given up for all of its spelling.
`ReadingsTest` has the four cases, and failed before. All four of `unread_field_becomes_required.py` and their controls pass.

**Undoing a rename.** A rename that dropped a field, and was then undone, required that field again, since the linker saw a declaration that it knew. The refusal of N4060 covers that too.
To make the field dispensable instead would change which types a history links to. That needs a level, and the refusal would still be needed below it.
`RefusedEditsTest.undoingARenameThatDroppedAField` failed before.

**Cost.** `rules rollback` across such a rename is refused, even if every sender still has the field.
