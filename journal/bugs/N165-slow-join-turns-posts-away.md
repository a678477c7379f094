# N165: a node that needs over 3 s to join turns posts away, and their retries are blamed

State: fixed

**Found by** a model that tried to break the [fix of V8](V8-slow-posts.md) on busy cores. baf7057 has it too.

**How it showed.** Captures went to a joining node, got 503, and were sent to another at once. They were stamped late: 22 to 37 false violations in each of three runs, and none was withdrawn.

**Cause.** No lane waits for such a node, and nothing later says when it turned posts away. I had called that the same as reaching no node, but this node knows whom it kept and since when.
Keeping the post for 3 s first can even make a retry late that would have been in time.

**Fix.** The port notes when the first post without times arrived that it kept during its start and then turned away. The node reports that for a minute. A lane whose frontier has passed that moment, outside any gap,
logs a `delayed` gap from then, which withdraws. Its keys are not known, so it is never narrowed.

A lane that was waiting for the node logs nothing. Otherwise every restart of a whole cluster would have put all keys in doubt, which is [V21](V21-delayed-gap-blinds-every-key.md) again.
A post that a node refuses at once is not counted either: its client can turn to another, as from a closed port.

**Tests.** `JoiningNodeTest.aPostThatItTurnedAwayBeforeThenIsInAGap`, which failed before, and `butNotIfTheLaneWasWaitingForIt`. `ArrivalsTest.aStartingNodeTellsSinceWhenItKeptAPostThatItTurnedAway` has the real port. In the tester's script, 43 violations were reported while the node was still joining, and all were withdrawn.

**Cost.** Such a join is a gap of some seconds for every type that is posted without times. A lane that fails over within that minute logs the gap again.

**Since then** every post that a node turns away is [a gap](../post-leases.md), whether or not a lane was waiting, and the second test is gone.
