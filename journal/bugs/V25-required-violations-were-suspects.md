# V25: violations that the contract requires were only suspects

State: partly fixed

**Found by** models, in a review of the engine, with the simulator's seeds, under load and by trying the documented limits.

**How it showed.** After a dropped `lock`, an `open` five seconds later was a suspect if either had an error bound, which every real source has.
Under `never both`, the offender after a dropped one was no violation, so the rule had none at all.

**Cause.** Any error bound after a drop set one flag, whether or not anything raced. And a dropped event that certainly failed ended the instance
in the true world, so the failure that the rows then saw looked avoidable.

**Fix.** The flag is set only if a step since the drop had a racer, or the rule reads time, or a deadline was near. A dropped event that certainly
failed is owed a violation, which the next failure of the rows pays.

**Tests.** `GapsInRacesTest.aDroppedLockLongBeforeAnOpenIsAViolationAlsoWithErrorBounds`, `butNotIfTheyRace`,
`neverBothIsBrokenWhenTheFirstOffenderWasDropped`.

**Wrong guesses.** Owing failures in rules with variables gave false violations in `GapsPropertyTest`, so it is kept to rules without.

**Left.** These are still suspects: a hold after a gap of both its types, distinct values, a gap that only hastens in a rule with parents, a minted
key after its instance has ended, and an order that is proved only through an observer. None was tried.
