# N1243: a tag's proof did not pass through an exact event of the same instant

State: fixed

**Found by** seed 171000945 of the simulator, at `4f778539`. A sum that fails in every order was only a suspect.

**Cause.** A source with exact times sent a tagged event and then an untagged one. The tag lifted both to one instant. `Margins` lets a proof pass only through events whose bounds overlap the failing one's,
since no others are sure to be in view. Two bounds without width do not overlap, so the second event seemed to race with the tag's giver.

**Fix.** A proof also passes through an event of the same source and instant, which is always in view.

**Test.** `ProofsTest.aSumHasTheProofOfItsSourcesExactEventOfTheSameInstant`, and the seed.
