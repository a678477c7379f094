# N50: two copies of the emitter in one JVM did not both close at exit

State: fixed

**Found by** a model that tested the fix of L28 on real processes.

**Cause.** Each copy wanted the one monitor that shows the hooks' end, and only one could have it then.

**Fix.** The first copy's thread holds it for all. The others find that thread by its name, and hand it their task. The exiting thread starts hooks one by one, so they cannot race.

**Test.** `ProcessTest.twoCopiesOfTheLibraryBothCloseAtExit`. **Cost.** None.
