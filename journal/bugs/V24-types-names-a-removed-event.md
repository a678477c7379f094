# V24: a source that named a removed type got 400 for every post

State: fixed

**Found by** a model's review of the server, reproduced on real processes.

**How it showed.** After `rules remove` of one file, a running source whose `types` named one of its events lost all its other events too.

**Cause.** `types` was checked against the files in force, to catch misspellings.

**Fix.** It is checked against every event that the cluster has ever declared. A misspelling still gets 400, since it would leave the real type unwatched.

**Test.** `JsonAcrossChangesTest.aSourceThatNamesARemovedTypeGoesOn`.

**Cost.** None.
