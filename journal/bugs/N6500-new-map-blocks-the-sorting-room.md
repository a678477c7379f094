# N6500: a new map blocked a node's large windows for ever

State: fixed

**Found by** timing `rules load` with a million instances, on starved cores. It was in no release.

**How it showed.** In nine runs of ten, some copies never took the instances. The rule fell ever further behind there, rules that were applied later did not start, and the copies were idle. `status` named no cause.
Any window that is far over its share can meet this, such as a backlog with wide error bounds.

**Cause.** Copies sort large windows in a `SharedRoom`, first come, first served. Each new map gave an inbox a new `RoomClaim`. If the old one was in the queue then, it stayed at its head, and no copy of that node got
the room again. My first guesses were the rule's hold, and pages that are spilled again as soon as they are loaded.

**Fix.** An inbox has one claim for life.

**Test.** `WideBoundsTest#aLargeWindowWaitsForRoomWithoutBlockingAndKeepsItsPlaceOnlyByAsking`, whose second case failed before.
