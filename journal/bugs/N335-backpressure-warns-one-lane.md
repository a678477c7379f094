# N335: a 429 made only its own lane wait for retries

State: fixed

**Found by** a model that read the code, and then ran real nodes with a nearly full disk.

**How it showed.** A client's queue waited 5 s behind one post that got 429s. Its captures for the other two lanes then came late, and were false violations. Every line was right.

**Cause.** A node told all lanes of posts that it had turned away itself, or answered slowly, but not of those that a lane had turned away.

**Fix.** It tells them of those too, and of a slow answer of any kind.

**Test.** `PostDeskTest.andEveryLaneIsToldThatAPostWasTurnedAway`. **Cost.** One lane's backpressure puts all lanes' posts without times in doubt, as the manual already said.
