# N351: after a voter's cut healed, a webhook was left with an empty list while a trouble lasted

State: fixed

**Found by** a model that cut voters off on real processes. The fix of [N220](N220-troubles-of-a-voter-that-was-cut-off.md) caused it, and no release has it.

**How it showed.** The leader sent a list with a silent source, and the healed voter then sent an empty one. Nothing more came.

**Cause.** A trouble is told once a node has seen it for 9 s. The voter had not seen that one during the cut, so its first list after healing was empty, and that was its last word.

**Fix.** A stand-in says nothing for its first 9 s under a leader, and then reports until 30 s have passed, whatever its list holds.

**Test.** `TroubleWatchTest.afterHealingItTellsOnlyTheWholeListAndThenFallsSilent`.

**Cost.** A stand-in's troubles end about 10 s later.
