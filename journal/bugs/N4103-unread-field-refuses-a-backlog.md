# N4103: a backlog is refused for a field that no rule read at its time

State: fixed

**Found by** a tester, which is a model, with `finds/edits/unread_field_refuses_a_backlog.py`.

**How it showed.** A field is added to an event, and another edit follows. A bridge's post from between the two lacks the field, and gets 400, with its other events.
That takes an event that no running rule uses, or a second edit that starts to read the field.

**Cause.** `DeclarationHistory.required` goes by the latest type. If neither that nor a running one has the declaration, it requires every field.

**Fix.** The program remembers which type was in force under each change, and each stretch goes by its own. That replaces both guesses.

**Test.** `ReadingsTest.aBacklogNeedsOnlyTheFieldsThatWereNeededAtItsTime` failed before. The script's three cases and their controls pass.
