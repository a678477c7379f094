# N39: a connection that closed within a post's head was a gap of every type

State: fixed

**Found by** a model that was asked to break the fix of V7, which caused it. No release has it.

**How it showed.** A client's connection closed after 63 bytes. Its retry got 200, and another rule's true violation was only a suspect.

**Cause.** Netty reports the end of input within a head as a head that failed. The fix of V7 took every such head for a post that was refused.

**Fix.** That one cause leaves no gap. Nobody was told 400, so the client tries again, as after any request with no answer.

**Test.** `RefusedPostsTest.aConnectionThatClosesWithinAHeadLeavesNoGap`.

**Cost.** None.
