# N4101: a field that one team lacks costs other teams the fields that were sent

State: fixed

**Found by** a tester, which is a model, with `finds/edits/third_team_loses_its_field.py`.

**How it showed.** Three teams each read a field that was added to an event. A post lacks only the third team's. One of the other two gets `inconclusive` in place of its violation. It is a variant of [N2711](N2711-one-team-blinds-another.md).

**Cause.** `DeclarationHistory.tries` reads a line with all the needed fields together, or with those of one type alone.

**Fix.** Between those two, it tries all such fields as optional ones, and then all but each one. So any number may be missing, and one may have a wrong value, at no cost to the texts that do not need them. Trying every subset would take too many readings.

**Test.** `ReadingsTest.aFieldThatOneTextLacksCostsNoOtherTextItsOwn` failed before. The script and its control pass.

**Second fix.** A line with two wrong values was still read for one text alone. Now each text gets every value that fits its own type, and the list of readings no longer grows with the fields
([the design](../fields-as-sent.md)). `FieldsAsSentTest` compares what four old texts get from the log with what each reads from the line by itself. It failed before.

**Cost.** The new readings wait for level 3. Until then, one wrong value is a gap for every text that reads a field which the files do not require.
