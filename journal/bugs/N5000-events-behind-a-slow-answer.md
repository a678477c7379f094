# N5000: events that waited behind a slow answer were blamed

State: fixed

**Found by** a tester, which is a model, with a checker that is not in this repository. Three nodes shared one core, and were paused for 60 ms in every 100.

**How it showed.** A client posts without times, one request at a time. One post was stamped 0.1 s after it was sent, and got its 200 after 1.5 s. Two orders were settled meanwhile, and went in the next post, which got a 429. The gap began with that post. Both deadlines had passed by then, and two false violations stood.

**Cause.** The manual says that a post which takes over 1 s is a gap. But only the desk timed it, from taking it to its lane's answer. Nothing timed the rest: the request's thread, the desk's queue, the wait for the post's time to pass, and the port's loop. A starved node loses time in each. This was read from the code: that run's records cannot say which of them took the time, and two more runs of 0.3.0 did not repeat it.

There was a second fault. A slow answer is a gap only if another post follows, but its stretch was judged as soon as the answer was out. So the violation could come first, and be withdrawn.

**Fix.** The port times a post from its arrival until its answer is written, and the node promises nothing past it meanwhile. After a slow answer, the lane waits a second for the next post before it judges that stretch.

**Test.** `ArrivalsTest.aPostIsWaitedForUntilItsAnswerIsWrittenAndASlowOneIsTold`, and `PostWatermarkTest.aCaptureThatWaitsBehindASlowAnswerIsNeverBlamed`.

**Cost.** After a slow answer that no post follows, alerts on posted types come a second later. An `after` that is nearly a second ahead makes its own answer slow.

## An answer that takes under a second

That is no gap, so an event that waited behind it was dated up to that much later, with no wider bound. Now, if an answer is written over 250 ms after it was due, the sweep waits 250 ms more.
A post that comes on that connection meanwhile may be as old as the moment at which the answer was due. `HeldUpPostsTest` has it.

| Option that lost | Why |
|---|---|
| Go back to the slow post's arrival | The two posts would race, though the second followed the first's answer. The due time is the one that proves their order |
| Do it after every answer | A healthy client's bounds would be tens of milliseconds wide, for no fault |
| Do it for every connection of that host | Behind a proxy, one slow answer would make other clients' posts race with their own earlier ones |

**Left.** A client that opens a connection for each post cannot be told from another client, and has to say `waited_ms`. A wait of under 250 ms counts as the client's own.
