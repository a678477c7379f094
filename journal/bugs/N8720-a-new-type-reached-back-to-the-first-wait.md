# N8720: a new type of a client that is always late withdrew old violations

State: fixed

**Found by** a model that read the unreleased fix of [N8501](N8501-waits-that-covered-too-little.md). The simulator then showed it.

**How it showed.** A numbered client stated a wait of 1 s on a post each second. After a minute it sent its first capture, which withdrew a true violation of another key from 50 s before.

**Cause.** The lane kept one backlog for a client, with the earliest start and the latest end of its waits. While waits followed each other, that start never moved.

**Fix.** The primary remembers the waits that a backlog is made of, and leaves out those whose own 2 to 15 s are over when it next logs the backlog.
So a new type is still in the gap of every post that [the manual](../../docs/posting.md#events-without-times) says it is. A new primary takes the logged backlog for one wait, which errs towards doubt. No format changes.

**Not used.** Starting the gap at the wait of the post that adds the type. That post may state only its own retry, and have been queued behind a longer one, which would be a false violation. And one that states no wait would still reach back.

**Tests.** In `StatedWaitsTest`, `norDoesANewTypeOfAClientThatIsAlwaysLateReachBackToItsFirstWait` failed before, in all three cases. `butShorterWaitsDoNotEndTheBacklogOfALongOne` guards the other side.

**Cost.** A short list in memory for each of about 2,000 clients at most, which only posts with long waits touch.
