# N6957: a source that connected beside a slow link was turned away, and then was late

State: open

**Found by** a tester, which is a model, at a63be05f: `verification/faultcheck/run local --seed 990004 --part 1 --rate 2000 --sources 8`, on four cores of its own.

**How it showed.** Seven seconds after one node's link was slowed to 2 Mbit/s, a source that reconnects every second was told that the cluster was not ready for new sources.
It emits without waiting to be watched. The cluster then refused 21 of its events as late, and reported that gap. Of its later counts, 10 said "counted ?" and 121 were suspects. The check named no false alert.

**Cause,** by reading. The source was not turned away. "Not ready for new sources" is only what an emitter says between its first directory and its first welcome.
It had picked a lane at random, and its hello very likely waited in the slow link, while the cluster judged on. The node that gave it the directory cannot tell a newcomer from any other emitter, and does not learn its types.

Delaying all that reaches the node by 1.5 s did not show it in the simulator, in two tries. The lane's own commits are then as slow as a hello. A real connection needs several round trips first, so the test delays only the newcomers.

| Option, none of them built | Why not |
|---|---|
| The directory leaves out a lane whose node is slow | The controller knows that only seconds later, and then moves the lane anyway |
| The emitter tries another lane after a moment | A newcomer has only 0.3 s, and one source must never be open on two lanes |
| The node that gives the directory holds the source's types until its hello is logged | This would do it. It needs the types in the emitter's first question, and a hold that outlives that node |

**Test.** `LateNewcomersTest.oneWhoseHelloWaitsInASlowLinkOfTheClusterIsNotLate` is expected to fail.

**Left.** The fix. The events are in a reported gap, and withdraw what they could have averted.
