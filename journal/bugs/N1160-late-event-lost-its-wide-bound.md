# N1160: a refused event lost its wide bound

State: fixed

**Found by** the simulator, in seed 93003101 of commit 3054a631, which breaks `NO_FALSE_VIOLATION`.

**How it showed.** A source was suspended for 8.2 s with its clock stopped, and then reached no node until it had closed. Its capture happened at 15.71 s, was stamped 7.48 s, and was refused as late.
The only gap was the second of its stamp, so the hold's timeout at 16.74 s stayed a violation.

**Cause.** The emitter was right: it sent a late bound of over 8 s. Shards take no notice of a bound over 1 s, because the lane makes a `clock` gap of it. But the lane did so only for the records that it accepted.

Two things nearly always hid that. An emitter also writes a record of the jump, unless it has closed before a reading shows it. And a refusal is placed at the frontier, which has usually passed the true moment.

**Fix.** A record that is refused as late or as too far ahead, or is passed over after a lane's loss, makes the same gap (`Intake.noteIfUnsure`). A mass loss and a refused post already covered their whole bounds. The oracle is unchanged.

**Wrong guesses.** The event had a good tag, which the emitter refused as too far ahead, so this looked like [N745](N745-a-stale-clock-refuses-a-tag.md). It fails just the same with no tag, and its source need not be a newcomer.
My first test passed without the fix, because nothing held the frontier back.

**Test.** `SuspendedEmitterTest.aLateEventIsAGapForAllOfAWideBound`, with and without a tag. Both fail without the fix, and a planted violation afterwards stands. The seed passes on its commit with only this change.
