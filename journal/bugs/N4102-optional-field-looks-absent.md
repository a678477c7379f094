# N4102: an optional field that was sent reads as absent

State: fixed

**Found by** a tester, which is a model, with `finds/edits/old_text_takes_a_field_for_absent.py`.

**How it showed.** A post has `fee`, and `not has(fee)` gives a violation. That takes an old text whose field has been removed, and a post that lacks another old text's field or has a value of another type.
Or it takes a team's new optional `from sum` field, and a value that does not fit.

**Cause.** A line that fits no fuller reading is logged without the field. `DeclarationHistory.notingLeftOut` records its presence only if the newest declaration has it, and it is no sum.

**Fix.** Each reading records the presence of every optional field that a running text has and that it leaves out, sums too. A field that was sent and not logged is then a gap.

**Test.** `ReadingsTest.anOptionalFieldThatAnOldTextCannotReadIsNotTakenForAbsent` failed before. The script's three cases and their controls pass.

**Too many fields.** If the declarations together had more fields than an event may, those of old texts were not recorded. `apply` now refuses an edit that would bring that about (`DeclarationEdits`).
`RefusedEditsTest.moreOldAndNewFieldsThanOneEventCanHave` failed before. A history that an earlier release stored still loads, and is read as before until its old texts end.
