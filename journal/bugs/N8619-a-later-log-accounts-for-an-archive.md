# N8619: a later log of the same name accounted for an archive that was never read

State: fixed

**Found by** a tester, which is a model, once in a random run with a paused agent.

**How it showed.** `app.log` was written, compressed to `app.log.gz` and begun again, all unseen. The archive's lines were lost with no gap.

**Cause.** An archive counted as read if a followed file had its name, though that file was made after it.

**Fix.** No file accounts for an archive that is older than itself.

**What failed.** That alone made needless gaps in 3 of `LogFaultsPropertyTest`'s 200 seeds. After two rotations between batches, the newer archive took the older file, and left the older archive none. Each now takes the youngest that fits.

**Test.** `LogFilesTest.aLaterLogOfTheSameNameDoesNotAccountForAnArchive`.
