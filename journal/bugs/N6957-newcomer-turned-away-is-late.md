# N6957: a source that connected beside a slow link was turned away, and then was late

State: fixed

**Found by** a tester, which is a model, at a63be05f: `verification/faultcheck/run local --seed 990004 --part 1 --rate 2000 --sources 8`, on four cores of its own.

**How it showed.** Seven seconds after one node's link was slowed to 2 Mbit/s, a source that reconnects every second was told that the cluster was not ready for new sources.
It emits without waiting to be watched. The cluster then refused 21 of its events as late, and reported that gap. Of its later counts, 10 said "counted ?" and 121 were suspects. The check named no false alert.

**Cause,** by reading. The source was not turned away. "Not ready for new sources" is only what an emitter says between its first directory and its first welcome.
It had picked a lane at random, and its hello very likely waited in the slow link, while the cluster judged on. The node that gave it the directory cannot tell a newcomer from any other emitter, and does not learn its types.

Delaying all that reaches the node by 1.5 s did not show it in the simulator, in two tries. The lane's own commits are then as slow as a hello. A real connection needs several round trips first, so the test delays only the newcomers.

**Fix.** A new source that has events, and no welcome after 30 ms, asks its lane for the time, which is told at once. With no answer after 60 ms more, it begins an ordinary move to a lane on another node (`SecondChoice`). Its first lane has had no record, so it changes over as soon as the
second has welcomed it, and closes its visit to the first whenever that answers. If the first answers sooner, it stays. The spool names both lanes throughout, so an adopter can finish either. There is no new message, and lanes of 0.4.0 do their part.

| Option that lost | Why |
|---|---|
| The directory leaves out a lane whose node is slow | The controller knows that only seconds later, and then moves the lane anyway |
| The node that gives the directory holds the source's types until its hello is logged | It needs the types in the emitter's first question, and a hold that outlives that node |
| Try a second lane whenever the welcome is slow | A welcome waits for two disks. After an outage every source would make a second connection |

**A wrong guess.** Trying another lane was first ruled out, since one source must never be open on two. But a move already does that safely, with a visit to each.

At first it asked with its hello. That question then held up the reading for its first frame until the next tick, and `StrayEventsTest` failed.

**Test.** `LateNewcomersTest.oneWhoseHelloWaitsInASlowLinkOfTheClusterIsNotLate`. It now also demands that no lane goes on waiting for a source that has left it. `itsEventCountsOnceWheneverItEndsOnItsWay` closes or kills it at each step.

**Cost.** One more connection, for a source that emits before it is watched and whose lane is over 60 ms away. It tries once, and only while its first event is under 0.5 s old.

**Left.** A bridge must use the lane of its name. And a source whose own link is slow reaches no lane in time, as the manual says.
