# N700: the restart of a lease's holder made no gap if rules then stood still

State: fixed

**Found by** a model that read the fix of [W9](W9-prompt-retry-is-blamed.md), and reproduced it in the simulator.

**How it showed.** A hold was posted without a time, and every node restarted. Its capture died in a node, and the timeout was a violation with no gap. The restart of that one node alone gave the gap.

**Cause.** The trouble was only noted, and logged by the next post or the next move of the frontier. After every node was down the frontier waits 30 s for newcomers, and the note lasts 16 s.

**Fix.** The gap is logged as soon as the holder's process is known to be gone.

**Test.** `PostLeasesTest.aHoldersRestartIsAGapHoweverLongRulesWait`. An older case of `DelayedPostsTest` had demanded this very violation, on the view that a client which was kept out always retries within seconds. It now demands the suspect.

**Cost.** A restart of the whole cluster within 10 minutes of a post without a time is a gap for the posted types, even if no post follows.
