# N352: a restore reported stored violations again, as suspects

State: fixed

**Found by** a model that followed the runbooks on real processes.

**How it showed.** 40 violations from 30 s before a backup came again after its restore, as suspects with new IDs.

**Cause.** A copy starts a loss's gap at its own cuts. One that had just loaded its checkpoint reached the loss before it had judged the entries in front of it.

**Fix.** A copy stops in front of a loss until it has judged up to that lane's frontier (`LossWaits`). That is no more than a slow delivery, so it can make no verdict wrong.

**Test.** `BackupTest.violationsSinceTheLastCheckpointDoNotComeAgainAsSuspects`, which failed before. The tester's script passes.

**Cost.** A copy that cannot get that far, as when another lane is still down, waits 10 s. Its gap then starts at its cuts, as before.
