# N7706: an index into a captured header failed if it had one value

State: fixed

**Found by** a tester, which is a model, on real processes.

**How it showed.** With `from "http.request.header.x-order[0]"`, each record with one value was a gap, and a true violation had no verdict. By reading, `each` and `sum` failed likewise on equal values.

**Cause.** The receiver replaced such an array by its value, though only the rules say whether the array is wanted.

**Fix.** The receiver sends the array. A node takes its value for a field or a pattern that needs one. Letting an index lead into a plain value would have lost how often it was given.

**Test.** `PartsOfMembersTest` and `ExportHandlerTest`. Both failed before.

**Cost.** A node of 0.4.0 reads such an array only as a key, so upgrade nodes before receivers. The same names are now read so in files, posts and Kafka too, where they were errors.
