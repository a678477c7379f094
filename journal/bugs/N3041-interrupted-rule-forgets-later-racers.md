# N3041: an interrupted rule forgot the later events whose matches were open

State: fixed

**Found by** `EveryTruthPropertyTest.norOnTurnsOrMemory` in CI. The [fix of N2801](N2801-windows-fill-the-heap.md) caused it. No release has it.

**How it showed.** One suspect had two different times in its `unsure` gap. Had its own match been sure, it could have been a false violation.

**Cause.** Events past the end of a stretch were forgotten once that was applied. But an interrupted rule judges the rest of its failures afterwards, and those events may race with them.

**Fix.** They are kept while the rule is interrupted. **A wrong guess.** Showing the failure's own time made the test pass, and only hid this. It was undone.

**Test.** That one, whose case 342 fails without the fix. **Cost.** Such a rule keeps them until its next stretch.
