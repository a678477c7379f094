# N35: an old text did not get a field that was sent

State: fixed

**Found by** a model that was asked to break the fix of L18. Release baf7057 has it too.

**How it showed.** A change removed `amount`, which the old text read, and `note`, which nothing read. Just after it, a payment with `amount` and no `note` was a gap for the old text.

**Cause.** A line was tried with the fields of all running versions together, and then with those of the new file alone. For a while after a change, "all" includes the
declaration from before it, which required `note`.

**Fix.** In between, the line is tried with what each version needs by itself.

**Test.** `JsonAcrossChangesTest.oldInstancesStillGetTheEventsAndFieldsThatTheNewFilesLack` has such a field now.

**Cost.** More tries for a line that suits no version. A field whose type went from `int` to `key` is still read as a key, and so is a gap for a text that reads the number.
