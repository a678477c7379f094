# N130: a tag proves nothing through an event that only reads

State: open

**Found by** models, with the simulator: seeds 63000155, 70000142, 81000064 and 81000111, or about one in 400.

**How it showed.** A suspect where the oracle demands a violation. A `hold` is tagged with the `close` before it, and is a violation. Its source's next `hold`,
still within the bound of the `close`, is a suspect. No violation is false, and no failure goes unreported.

**Cause.** The oracle chains proofs through every event of a slice. The engine chains them only through events that can change it, since the readers of
a hot key are spread over shards, and a verdict must not depend on the cut. To make up for that an untagged event inherits its source's last tag. That fails in three ways:

| Seed | The later event |
|---|---|
| 63000155 | Is in another block, and an entry must be routed without those before it |
| 70000142, 81000111 | Has, or inherits, another tag. An event carries only one |
| 81000064 | Is tagged with its own source's last event |

**What was weighed.** None of these was built.

| Way | Why not |
|---|---|
| Keep the latest of the two tags | It loses the proof of the other, which the oracle demands too |
| Spread readers by source | It misses a chain through another source's reader, as in 81000064, and a hot key with one source would no longer be spread |
| Chain through the readers that a shard happens to have | A replay after a split would give a step both as a violation and as a suspect |
| Send each tagged reader to every shard of its key | It would work for these seeds, and end the spreading of any hot key whose events are tagged |

**Left.** All of it. The engine takes the safe course, and `docs/semantics.md` states the limit. `ProofsTest.theTagOfASourcesEarlierEventDoes` is the known bug.
Seed 72000017 looks the same. Seed 70004039 has a race suspect at a timeout, after seven racing events, and was not traced.
