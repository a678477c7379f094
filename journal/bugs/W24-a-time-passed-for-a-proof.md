# W24: a tag that was only a time passed for a proof

State: fixed

**Found by** models: it is what was left of [V5](V5-unsigned-tags.md).

**How it showed.** False violations. Two sources had events at one time, and a tag from the first proved an order about the second. Or a time that a client had worked out happened to be a source's signature.

**Cause.** A time does not say whose events it follows.

**Fix.** A tag carries its giver, and one with none proves nothing. [What a tag carries](../tags.md) has the options and the cost.

**Wrong guess.** Two seeds of `EveryTruthPropertyTest` then gave needless suspects. The engine was right: the test's source `""` had the incarnation 0, which now means no giver.

**Tests.** `ProofsTest.aThirdSourceThatWasLiftedByAsMuchProvesNothing` was the known bug. `BridgesTest.amongCoarseTimesOnlyATagOfTheLocksSourceProvesItsOrder` takes five forms of tag through a cluster.
`TimeTest.aRingOfFastHandOffsStaysNearTheClockAndKeepsItsProofs` now demands the giver of each tag. `RecentTagsTest` covers Java's numbers.
