# N341: a numbered client's second refused post left no gap

State: fixed

**Found by** two models, each on real nodes. One called it N334.

**How it showed.** A client had two posts refused within 0.7 s, each for a misspelt key. The second's timeout was a false violation.

**Cause.** A 400 uses up no number, and events without keys are all equal. So the lane took the second post for its node's resending of the first.

**Fix.** A client's own numbers no longer show a resending. Its repeated try is kept twice, and a mended post strikes out both. The first form did the same to posts with keys, which was [N420](N420-mended-post-leaves-a-gap.md).

**Test.** `PostedTimesTest.aSecondRefusalUnderTheSameNumberIsAGapToo`. **Cost.** A wrong post that is tried twice and given up counts as two drops.
