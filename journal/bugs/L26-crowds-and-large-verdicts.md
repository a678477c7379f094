# L26: accepted input killed both twins, again at every restart

State: fixed

**Found by** a model that tested scale on real processes.

**How it showed.** With no fault, nodes of 1g ran out of heap on two million events with one time, and on one event of 120 KB that failed 3,000
children. The input was in the log, so every restart did the same.

**Cause.** Work was bounded by counts that say nothing of bytes. A window could not be narrower than one instant, because a cut is only a time.
A storm looked at the verdicts that wait only after every 1,024 children, which here was 240 MB.

The same kind had three more forms. A window of 2,048 large events was 256 MB. The search for races loads all events within each other's bounds,
so a burst with `error_ms` was as deadly as an instant. And that search looked at least 1 ms ahead as soon as a shard had ever seen a stamped event,
so in a real cluster exact events 1 ns apart were too.

**Fix.**

- A storm stops at the first child that meets the overflow.
- Windows are measured in bytes too (`HeldView.weight`), and the search looks only as far ahead as fits.
- An instant that does not fit is spilled, and merged back in pieces by source and sequence number. Its rule's cut stays before the instant, no
  checkpoint starts, and a scout that reads from that cut ends.
- Rules that use none of the crowd's main types go on with a view of their own types. For that, each page on disk keeps a tally of its types.
- A rule that may have a race in the crowd gets a `crowded` gap, which unsettles order like one of a wrong clock. Twins compare no digests while it lasts.

**Tests.** `InboxTest.aCrowdedInstantIsTakenInPiecesInTheOrderOfTheTrace` and `aWindowOfLargeEventsIsBoundedByItsBytes`, `CrowdsTest`, `SmallHeapsTest.aCrowdIsAGapThatOutlivesARestartAndEndsWithADismissal`, and
`InterruptionsTest.aSinkThatOverflowsStopsAStormAtOnce`.

**Cost.** A new reason for a gap. It depends on a node's memory, so one twin may report a violation where the other reports a suspect. A model tester saw that for 60 of 60 failures, on nodes of 512m and 4g. A burst
with error bounds that only just fitted in the heap now gets that gap. A page on disk takes about 150 bytes more of the heap.

**Rejected.** Refusing at the lane would not start a cluster whose log has the input. Splitting the engine by keys for the length of the crowd
would keep races exact, but copies the whole state twice and does nothing for a crowd on one key.

**Wrong guesses.** The first gap lasted to the end of its window, which after the crowd could be seconds away. Steps in a crowd are now 20 ms at most.

**Left.** A crowd of one source cannot race with itself, and still gets the gap if it states an error. A verdict of over 1 KB is stored whole, so
the storm above takes 700 MB of the verdict log.
