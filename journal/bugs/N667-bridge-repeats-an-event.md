# N667: a bridge that relayed the same event at each start held its rules for ever

State: fixed

**Found by** a model that tested the fix of N660 on real processes.

**How it showed.** Each start relayed the one event since its checkpoint, made the same promise, and paused. With a source wait of 5 s, there was no gap and no verdict after 39 s.
A test then showed the same of a posting bridge that dies without a pause.

**Cause.** Any accepted record was a sign of life, which undid the inherited silence. Without a pause nothing was inherited: each start had a whole wait, and the waits overlapped.

**Fix.** With the silence, a source inherits the latest time that its predecessors relayed or promised. Nothing up to that time is a sign of life. While its rules are held up,
a new source with its own times also inherits from the newest awaited source of its name, but does not end it (`Bridges.started`).

| Weighed | Why not |
|---|---|
| Inherit from any source with the same types | An unrelated source would get less than the source wait |

**Test.** `PostedBridgesTest.relayingTheSameEventAtEachStartIsNotGettingOn` failed without the fix, with and without pauses. `aBridgeThatGetsOnAfterManyRestartsIsWaitedForAfresh` shows that one new event earns a whole wait.

**Cost.** Two comparisons for a frame, and one pass over the lane's sources for each new bridge whose rules are held up.

**A source that never restarts** could do the same, by sending one and the same time for ever. Records with own times are now a sign of life only once their time has risen by 1 ms (`Watch.sent`). Any rise at all was tried, and changed nothing, since each post is lifted 1 ns past the last.
That was first turned down, since a long backlog with one time, or a relayed log that is out of order, would become a gap. But that takes a whole source wait with no later time, no higher promise and no backpressure.
The lane cannot tell it from a stuck clock, and a gap is reported where stopped rules are not. Such a sender needs a longer `--source-wait`, or its further events of that time are refused as late.
`sendingOneTimeOverAndOverCountsAsSilenceUntilTheTimesMoveOn` failed without this, and its neighbour shows that rising times are waited for.

**A new name at each start** escaped all this. Such a bridge is now known by having the same types as an awaited one, and by starting at exactly the promise where that one is stuck.
An unrelated source does not match to the nanosecond. `PostedBridgesTest.relayingTheSameEventUnderANewNameAtEachStartIsNotGettingOn` held its rules for all 150 s before.

**New events behind a promise that stands still** would have been a third way, once events stopped implying promises ([N2301](N2301-bridges-lifts-and-promises.md)). They are a sign of life only up to the time at which the promise last rose,
which is the backlog that the bridge can have had then (`newEventsDoNotMakeUpForAPromiseThatStandsStill`).

## Why times that crawl cannot be cut off

Take a bridge whose times and promises rise by 1 ms in each source wait, and any moment at which the lane would give up on it. A healthy bridge that works off a dense burst sends the same bytes up to that moment, and then catches up.
Giving up refuses the rest of that burst as late. So any least rate of progress loses a healthy bridge's events, where waiting loses none. The lane waits, and `status` names the source that holds the rules.

A second model checked this argument. It also holds for a bridge that sends only promises, since a healthy one may be skipping a burst of rows that it does not relay.
It shows that no lane can give both prompt alerts and no needless gap here. It does not show that waiting is free: the other sources' events for those rules are kept meanwhile, and need room.
