# N4060: renaming an event made its added fields required

State: fixed

**Found by** the test for [N3962](N3962-restore-forgets-what-senders-rely-on.md), which was at first taken to be wrong.

**How it showed.** A field was added that no rule read, and the event was then renamed with `from`. Posts without the field got 400, though senders go on through either edit alone.

**Cause.** `Linker` kept the fields that every declaration has had by the event's name, so a new name began with all of its own.

**Fix.** From level 2, a new name for a known spelling needs only the fields that this spelling's senders had to send, and those that rules read.

**Test.** That test failed before the fix. `ReadingsTest.aRenamedEventNeedsNoMoreFieldsThanBefore` has the case alone.

**Below level 2** both releases must link one program, so the linker cannot do that. `apply` now refuses any new name that would require a field which its spelling's senders may leave out, and which no rule reads
(`DeclarationEdits`). The message says to declare it optional. `RefusedEditsTest.aRenameBelowLevelTwoThatWouldRequireAnAddedField` failed before.
