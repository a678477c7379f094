# N130: a tag proved nothing through an event that only reads

State: partly fixed

**Found by** models, with the simulator: seeds 63000155, 70000142, 81000064 and 81000111, or about one in 400.

**How it showed.** A suspect where the oracle demands a violation. A `hold` is tagged with the `close` before it, and is a violation. Its source's next `hold`,
still within the bound of the `close`, is a suspect. No violation is false, and no failure goes unreported.

**Cause.** The oracle chains proofs through every event of a slice. The engine chained them only through events that can change it, since the readers of
a hot key are spread over shards, and a verdict must not depend on the cut. To make up for that an untagged event inherits its source's last tag. That failed in these ways:

| Seeds | The chain |
|---|---|
| 63000155, 51002937, 83006025 | Passes to another block, and an entry must be routed without those before it |
| 70000142, 81000111, 51002723 | Passes to an event with another tag. An event carries only one |
| 81000064, 82001544 | Ends in an event that is tagged with its own source's last one |
| 72000017, 83004754, 83002810, 82002264, 51001089 | Passes through another source's reader, to a reader or to a writer |

**Fix.** A reader with a tag of its own is sent to every shard of its key. One still judges it, and to the others it is only a link. `Links` tells each event of a replay which of the 16 links before it it is known to follow.
Links between a binding's pending writers are kept with them, and an event past the horizon is told of none, so no verdict depends on where an engine pauses. An inherited tag is flagged in the batch, and spreads as before.

Seed 70004039 was another bug. Either of two `close` events may have started a timer. The trace's timeout was taken for one instant, as its row has it, and so the other order's, half a millisecond
earlier and with bounds of 300 ms, could not stand for it. It now has the bounds of the order that has the same deadline (`Doubt.racingWith`). The first try asked for those after that order had been joined with the other, which forgets whose they were.

**What was rejected.**

| Way | Why not |
|---|---|
| Keep the latest of two tags | It loses the proof of the other |
| Spread readers by source | It misses a chain through another source's reader |
| Chain through the readers that a shard happens to have | A replay after a split would give a step both as a violation and as a suspect |
| Take tagged readers for writers | A busy key's would make each race too large to try |
| Send every reader to every shard | No hot key that is only read would be spread |

**Tests.** `ProofsTest`, `SmallRacesTest.aTimeoutStandsWhicheverOfTwoEventsStartedItsTimer`, and those seeds. `EveryTruthPropertyTest` now demands proofs through tagged readers, and compares engines that are cut inside a key.

**Cost.** Each shard of a key that is cut inside receives and sorts all its tagged readers. A batch has one more flag.

**Left.** Two chains still give a suspect, by choice of design. No seed has shown either.

- One through a reader with no tag, which a shard may not get. It matters if `TIME@SOURCE` names that very reader, since an emitter's tag covers all its source's earlier events. `ProofsTest.aTagThatNamesAnUntaggedReaderCoversWhatThatFollows` is the known bug, and `EveryOrder` does not demand it.
- One through more than 16 links with no writer between them.
