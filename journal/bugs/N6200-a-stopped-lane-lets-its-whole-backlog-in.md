# N6200: after a long stall, nothing was checked for 15 to 25 s

State: fixed

**Found by** `bench/timeline --pause 60` on 12 cores, at 2M events/s from 40,000 sources.

**How it showed.** Lanes accepted 10M events/s while one's frontier stood still for 24 s, and then leapt by a minute. Shards spilled 100 to 400 MB/s and judged next to nothing. The disk was then too slow for the logs, some of which were moved.

**Cause.** A lane that is cut off from the voters takes events up to the clock, since its frontier cannot move. A lane that was stopped has heard no voter either, at its first tick. What a lane allows never goes back, so the whole backlog came in at once, each source's in one piece.

**Wrong guesses.** Serial reads of the log, added lanes, and sources that had to connect again. It never showed on two nodes, since a lane's own pair is then a majority. The clue was an early bound of 83 ms in the first pass, which only events from the end of the stall can have.

**Fix.** For the first 5 s that it runs while cut off, a lane goes only 10 s beyond its frontier. A stall of 10 s therefore still comes in as one block.

**Test.** `AdmissionTest.aLaneThatWasStoppedDoesNotLetItsWholeBacklogInAtOnce` failed before.

**Later.** It now goes only twice as far as it has run while cut off, so a stall comes in the usual blocks. `AdmissionTest.norMuchMoreThanOneBlockOfAShortOne` fails without that.
