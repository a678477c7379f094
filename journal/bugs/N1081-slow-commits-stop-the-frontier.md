# N1081: with commits over a second apart, a lane's frontier could stand still

State: fixed

**Found by** tracing why `SlowAnswersTest` met refusals at some sync times near 800 ms. That had been put down to chance, and its client had been made to retry.

**How it showed.** With syncs of 810 ms, the lane committed every 1.1 s, yet a post was refused for 8 s, with idle shards.

**Cause.** Over a second between commits counts as an outage, after which the frontier waits 0.5 s for newcomers. A quiet lane keeps at most two entries in flight, and wrote the second at the first tick after each commit.
So every entry was written inside that wait, and none moved the frontier. After 5 s the lane pushed back.

**Fix.** While the frontier waits, a lane with nothing to log writes no second entry.

**Test.** `SlowAnswersTest` takes no refusal at any sync time, and has 810 ms, which failed. Fifteen times from 720 to 1,000 ms passed once.
