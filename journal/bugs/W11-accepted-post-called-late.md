# W11: a post that got a 200 was reported as refused

State: fixed

**Found by** a model's check of promises on real processes.

**How it showed.** After a pause of one node, 80 posts each took 0.7 s to arrive. All got a 200, and 7 verdicts said "refused as late".

**Cause.** The frontier ran to the end of a `delayed` gap, past posts that nodes still held, and a post counted as covered only if its lane got it before that end. [N336](N336-post-at-a-delayed-gaps-end-is-late.md) had only moved that edge.

**Fix.** The [watermark](../post-leases.md) waits for every holder that is heard, in a gap or not, so there is no edge. A post that the frontier has passed all the same is a `delayed` gap from its arrival.

A type's very first post stays a newcomer's, and puts only its own keys in doubt. Making that a gap too was weighed: one slow `curl` to a cold node would blind rules that emitters feed.
The reason of a `late` gap now says that its event may have been accepted, as was always so for a new emitter's.

**Test.** `PostLeasesTest.noAcceptedPostIsCalledLateAroundTheEndOfAGap`, which failed before. On real processes no verdict calls one of the 80 late.

**Cost.** A node without a lease that stands still for over 0.3 to 0.6 s with a post in its port makes a gap for all keys.
