# N6352: a racing sum stood in for a failure, though a dropped sum may have come before it

State: fixed

**Found by** `EveryHistoryTest` on 900 new seeds for each of its 42 rows. One slice failed, with seed 630662 of `ADJUSTED`. It failed without [the short cuts for races](../untried-races.md) too.

**How it showed.** A false violation. Two debits race, and whichever comes last is short. The source of the second then drops a debit, within the bound of the first. So the order may have been the second, the dropped one, and the first. If the dropped amount was negative, none was short.

**Cause.** A failure stands if the last of its racers fails, whichever that is. Only the failing event was asked whether a dropped sum may have come before it. Here its source's order said no. For the racer, the dropped amount counted as 0.

**Fix.** Each racer that would stand in is asked too.

**Test.** `UntriedRacesTest.aSumThatWouldFailInAnothersPlaceMayHaveFollowedADrop`, which failed without the fix.
