# N353: Look up said "judged up to [object HTMLTimeElement] UTC"

State: fixed

**Found by** a model that used the console in Chromium. The fix of [S2](S2-look-up.md) caused it, and no release has it.

**Cause.** An element was put into a string. The test matched only the words before it.

**Fix.** The notice takes the element as a child.

**Test.** `ConsoleDoubtTest.lookUpFollowsAKeyAndSaysHowFarItIsJudgedAndWhetherItIsInDoubt` now matches the time too.
