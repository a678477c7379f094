# N6500: a new map blocked a node's large windows for ever

State: fixed

**Found by** timing `rules load` with a million instances, on starved cores.

**How it showed.** In nine runs of ten, some copies never took the instances. The rule fell ever further behind there, rules that were applied later did not start, and the copies were idle. `status` named no cause.
Any window that is far over its share can meet this, such as a backlog with wide error bounds.

**Cause.** Copies sort large windows in a `SharedRoom`, first come, first served. Each new map gave an inbox a new `RoomClaim`. If the old one was in the queue then, it stayed at its head, and no copy of that node got
the room again. My first guesses were the rule's hold, and pages that are spilled again as soon as they are loaded.

**Fix.** An inbox has one claim for life.

**Test.** `WideBoundsTest#aLargeWindowWaitsForRoomWithoutBlockingAndKeepsItsPlaceOnlyByAsking`, whose second case failed before.

## A hang must not be silent

The bug was in 0.4.0 after all. A model that tested that release found it with plain bursts of 100,000 events on three small nodes, and it ended the main job on six machines. A node's heap had all 64 parts of the room free, and
1,844 dead claims ahead of the two live ones. Nothing was logged, and `status` said only "is not gaining".

So `StallWatch` now looks at each copy every 2 s. One that has input, has taken no step and moved no cut for 30 s, and waits neither for its twin, the verdict log nor memory, logs that once. It is a wait in `status` until it moves.
`StallWatchTest` has its cases. It does not restart the copy: no cause is known, so nothing says that this would help.
