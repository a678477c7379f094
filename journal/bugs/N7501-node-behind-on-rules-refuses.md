# N7501: a node that was behind on the rules refused a right post, with no gap

State: fixed

**Found by** a tester, which is a model, on real nodes of 0.4.0.

**How it showed.** A node was paused while a file with a new event was applied. A bridge's post then got 400 from it, "types names 'opened', which no rule file declares". Nothing was logged, and the ticket's next event was a false violation.

**Cause.** Only a lane tells a node that its rules are old, in answer to a post. A refused body went to a lane only if it had a type that the node knew.

**Fix.** A final answer that no lane has had a part in is confirmed first, by an empty refused post. If the lane knows newer rules, the request is read again. If it does not answer, the client gets a 503.
That covers every 400 and 403 of `/v1/events`, a 200 whose lines were all ignored, and the 403s of `/v1/relay`. Lanes of 0.4.0 answer such a post too, so it needs no level.

Confirming only the refusals that name a type was the first idea. But a wrong parameter beside events of a new type also needs its gap.

**Test.** `ShippedPostsTest.aNodeThatMayBeBehindOnTheRulesGivesNoFinalRefusal`.

**Cost.** Such a refusal takes one commit, and during an outage it is a 503.
