# N4100: a rename that frees a name for another spelling gives the old text false violations

State: open

**Found by** a tester, which is a model, with `finds/edits/reused_name_misleads_old_text.py`.

**How it showed.** One edit renames `capture` to `card_capture from "capture"`, and gives the name `capture` to another spelling. A hold that was open, and is captured in time, gets a violation with no gap.
The same happens with a field: the old text reads the other member.

**Cause.** Old texts get events and fields by name. `DeclarationHistory.choose` and `together` give each name only its newest spelling.

**Fix.** Not tried. Refuse such an edit while an old text can use the name, or make those events a gap for it.

**Test.** The script, in `finds/open.txt`.
