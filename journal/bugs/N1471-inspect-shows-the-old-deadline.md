# N1471: `inspect` showed the old deadline after a timer was lengthened

State: fixed. It was in no release.

**Found by** a model that had not written the code, on three node processes. It raised a timer from 20 to 40 s, and `apply` said `adjusted`. `inspect` still gave a waiting instance 20 s, until those had passed.
The verdicts were right, but an operator would have thought that the edit had failed.

**Cause.** Such an instance keeps its old deadline, and only then waits for the difference.

**Fix.** `Inspection` adds the waits that are still to come.

**Test.** `TruthfulAnswersTest.inspectShowsALengthenedDeadlineAtOnce`.
