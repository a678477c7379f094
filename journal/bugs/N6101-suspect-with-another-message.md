# N6101: the simulator refused the message that a step has after a drop

State: fixed

**Found by** CI, with seed 51005717 `--crowded`.

**How it showed.** `NO_SILENT_MISS`. The oracle expected `f0`, and the only verdict at that step was a suspect with `f3`.

**Cause.** The oracle, and not the engine or the scout. One source emitted `e1`, dropped an `e2` of the same key, and emitted `e1` again, 0.28 s later by its stamps.
A dropped event did happen, and its type, keys and effective time are known. It moves the rule to the state in which `e1` fails with `f3`, and the engine said so.
The oracle took two messages: that of the accepted events alone, and any of the true trace. The true trace stood for "with the drops". But this source's clock had almost stopped, and the two events were truly 6 s apart, so the state had timed out there.

**Wrong guesses.** The scout, and the change to `Judge` and `Losses`. They only gave the seed another history. `f0` was also taken for the true failure at that time, but it was that of the accepted events alone.

**Fix.** The oracle also interprets the stamped trace with each reported drop at its effective time, which the witness rule tells. A step after a loss may have the message that this trace gives the same nanosecond. It must still have a verdict.

**Test.** The seed, which failed without the fix. `DropScenariosTest.aFailureAfterALostEventHasTheMessageOfTheStateThatItLeft` pins the engine's answer, with and without a `clock` gap. It passed before too, since the engine is unchanged.

**Read again** by a model that wrote none of it. On a32f0e7a with the patch the seed fails, and with only the oracle's change added it passes. The step still needs a verdict, and the further message counts only at that very nanosecond.
