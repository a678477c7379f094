# N8957: an edit that gave a looked-up field another name was refused without `--fresh`

State: fixed

**Found by** a model tester.

**Cause.** An old look-up had to take each field under the same name, though it keeps the origin's value whatever it is called.

**Fix.** Fields are matched by their name and type in the origin. Where another look-up builds on this one, the names must still be the same, since that one goes by them.

**Test.** `EditedLookupsTest.andAfterAFieldIsTakenUnderAnotherName`, which also gives the field the old name of another, failed before.

**Not bugs.** A message that newly shows a looked-up field is still refused: the old text has not kept that field, and the rule would no longer see events that lack it. An edit to a wholly different parameter is taken, since no key can break both texts.
