# N50: each further copy of the emitter in a JVM added 5 s to its exit

State: fixed

**Found by** a model that tested the fix of L28, which caused it, on real processes. Three copies took 11 s. All sources did close.

**Cause.** Each copy wanted the one monitor that shows the hooks' end, and the holder let go only every 5 s.

**Fix.** The first copy's thread holds it for all. The others find that thread by its name, and hand it their task. The exiting thread starts hooks one by one, so they cannot race.

**Test.** `ProcessTest.twoCopiesOfTheLibraryBothCloseAtExit` guards the handing over, but not the time, which only the tester's script checked. **Cost.** None.
