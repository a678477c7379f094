# N420: a post with a key that was refused twice, and mended at once, left a gap

State: fixed

**Found by** a model that tried to break the fix of [N341](N341-second-refusal-leaves-no-gap.md) on real nodes. That fix caused it, and no release has it.

**How it showed.** Two 400s under one `Idempotency-Key`, and then a 200 under another, left the post's keys in doubt.

**Cause.** Both tries were kept, and a post under another key strikes out only one of two that are equal.

**Fix.** A key's numbers are the hash of its body, so equal ones are again taken for one post.

**Test.** `PostedTimesTest.aKeyedPostThatIsRefusedTwiceAndMendedAtOnceLeavesNoDoubt`. **Cost.** None.
