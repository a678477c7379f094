# N4101: a field that one team lacks costs other teams the fields that were sent

State: open

**Found by** a tester, which is a model, with `finds/edits/third_team_loses_its_field.py`.

**How it showed.** Three teams each read a field that was added to an event. A post lacks only the third team's. One of the other two gets `inconclusive` in place of its violation. It is a variant of [N2711](N2711-one-team-blinds-another.md).

**Cause.** `DeclarationHistory.tries` reads a line with all the needed fields together, or with those of one type alone.

**Fix.** Not tried. Read each such field by itself.

**Test.** The script, in `finds/open.txt`.
