# N4102: an optional field that was sent reads as absent

State: open

**Found by** a tester, which is a model, with `finds/edits/old_text_takes_a_field_for_absent.py`.

**How it showed.** A post has `fee`, and `not has(fee)` gives a violation. That takes an old text whose field has been removed, and a post that lacks another old text's field or has a value of another type.
Or it takes a team's new optional `from sum` field, and a value that does not fit.

**Cause.** A line that fits no fuller reading is logged without the field. `DeclarationHistory.notingLeftOut` records its presence only if the newest declaration has it, and it is no sum.

**Fix.** Not tried. Record the presence of every optional field that a running text reads.

**Test.** The script, in `finds/open.txt`.
