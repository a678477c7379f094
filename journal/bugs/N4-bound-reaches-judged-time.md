# N4: a newcomer's event whose bound reached judged time withdrew nothing

State: fixed

**Found by** a model, testing real processes.

**How it showed.** A capture came 150 ms before its deadline, from a new source whose clock was 700 ms fast and which said so. It was accepted, and the timeout stood for good.

**Cause.** An event was late only by its time, and not by the early end of its bound.

**Fix.** It is accepted, and also logged as a late event of the judged part of its bound (`PartlyLate`). The first version did so for awaited emitters too, whose bounds can reach behind their promises, and `LaneTest` caught that.

The same for a rule's first post without times was undone, because a cold start makes that post slow, and its own true violations became suspects ([N72](N72-first-post-called-late.md)). But in that case nothing had been judged.
So such a post is now late news only if some lane had an event of its rules by the judged time. Its lane asks the others, and the post waits up to 1 s for their answers (`Forerunners`).

**Designs that were dropped.** A notice that only withdraws would have missed the post's own step, as when a capture is stamped after a close that it really preceded. Having the engine decide
by whether the rule has had events would make verdicts depend on how shards are cut. Waiting for posts of every type would hold up clusters that get none, whenever a node is slow.

**Tests.** `OwnTimesTest`, `UnawaitedPostsTest`.

**Cost.** Such an event's bindings are in doubt, as a late one's are, so a true violation of theirs may be a suspect. That is needed: the events that it races with may already be forgotten.

The own failure of such an event, if it only reads, was [N156](N156-partly-late-reader-fails.md).
