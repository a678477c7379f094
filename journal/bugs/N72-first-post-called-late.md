# N72: a rule's first post without a time got 200, and was also reported as refused

State: fixed

**Found by** a model that checked clients' records against the promises. The fix of N4 caused it, and no release has it.

**How it showed.** With no fault, a first post that took 0.56 s, most of it a TLS handshake, gave "sent an event that was refused as late", and its true violations were suspects.
`FeedNamesTest` failed once on a busy machine with such a suspect. I put that down to the load, and reran it three times without learning anything.

**Cause.** Nobody waits for the very first post, so its bound reaches into judged time. N4's fix logs a late copy of such an event, which the engine takes for a second event.

**Fix.** N4's fix was first undone for posts without times. A cold client or node is that slow in plain use, while the violation that the copy could
withdraw needs a deadline in that same half second. It now applies only if the rule has had an event before: see [N4](N4-bound-reaches-judged-time.md).

**Test.** `UnawaitedPostsTest.itIsNotCalledLateIfItsRulesHaveHadNoEvent`.

**Cost.** Where emitters have fed a rule, its first post still puts its own bindings in doubt if it is that slow.
