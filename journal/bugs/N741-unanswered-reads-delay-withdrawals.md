# N741: unanswered reads of the verdict log delayed withdrawals

State: fixed

**Found by** the simulator, in seed 130000950.

**How it showed.** `NO_FALSE_VIOLATION`: a late event averted a violation, which was still not withdrawn 7 s after the search for it began.

**Cause.** After an outage, eight copies searched the verdict log at once. It ignored each read from the disk that went beyond its memory for them, and the copies asked again after 2 s, all together.
One copy was ignored four times running. The first guess, that the news had been lost in a move of the shard, was wrong.

**Fix.** Such reads wait in order for their turn, up to 10,000 of them.

**Test.** `VerdictLogTest.moreReadsFromTheDiskThanFitInMemoryAreAllAnswered`, and the seed.
