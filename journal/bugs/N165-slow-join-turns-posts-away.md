# N165: a node that needs over 3 s to join turns posts away, and their retries are blamed

State: open

**Found by** a model that tried to break the [fix of V8](V8-slow-posts.md) on busy cores. baf7057 has it too.

**How it showed.** Captures went to a joining node, got 503, and were sent to another at once. They were stamped late: 22 to 37 false violations in each of three runs, and none was withdrawn.

**Cause.** No lane waits for such a node, and nothing later says when it turned posts away. I had called that the same as reaching no node, but this node knows whom it kept and since when.
Keeping the post for 3 s first can even make a retry late that would have been in time.

**What to try.** Once it is ready, the node reports the arrival of the oldest post that it turned away, and lanes log a gap from then, which withdraws. Its keys are not known, so it must not be narrowed.

**Test.** `JoiningNodeTest.aPostThatItTurnedAwayBeforeThenIsInAGap`, marked as expected to fail.
