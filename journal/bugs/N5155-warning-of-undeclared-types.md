# N5155: healthy feeds warned of undeclared types

State: fixed

**Found by** a tester, which is a model. The warning was the only sign that Debezium had named partitions in place of their table, and it also appeared when nothing was wrong.

**Cause.** A node counted a record that only failed its event's `if` as ignored, and the command took that count for undeclared types. Heartbeats, which need no declaration, set it off too. It named no type.

**Fix.** A node counts only undeclared types, and names them to a command that asks. The command logs each name once, as information, and leaves out `heartbeat` and `slicewatch.close`.
It has to ask, since commands of 0.3.0 refuse an answer with a new member.

**Test.** `RelayedEventsTest.aRecordThatOnlyFailsItsConditionIsNotCalledUndeclared` and `RelayTest`.

**Left.** A log names at most 64 types, and none through a node of 0.3.0.
