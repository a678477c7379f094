# N113: an event's name in Windows-1252 was passed over

State: fixed

**Found by** a model that gave `check`, `send` and a node files as spreadsheets save them. baf7057 has it too.

**How it showed.** With `from "Geprüft"`, such a line counted as undeclared, and its order timed out: a false violation. A post got 400, but left no gap.

**Cause.** Keys, texts and sources were checked to be UTF-8, and names were not. The search of a refused body for declared names ran on text in which the byte had been replaced.

**Fix.** A name that is neither declared nor UTF-8 is an error that names the cause. A refused line that is not UTF-8 is a gap for every type that is spelt beyond ASCII.

**Tests.** `TraceReaderTest.aTypeInAnotherEncodingIsNotTakenForAnUndeclaredOne`, `RefusedBodyTest`.

**Cost.** A file is now refused for such a name even if no rule needs those lines.
