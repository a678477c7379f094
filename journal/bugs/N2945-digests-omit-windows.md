# N2945: twins do not compare their windows, look-ups or races

State: open

**Found by** a model that read the code. No wrong verdict is known to come of it.

**Cause.** `RowEngine.digest` covers rows, rings and gaps. And one abandoned rule makes `TwinDigests` skip the whole shard, since its message has one sum for all rules.

**Why the maps' own digests will not do.** A window's stored head has spare bytes, and a time of review that depends on when it was last saved. What races keep depends on the stretches. Equal twins would differ, and be reported as a bug. Each needs a canonical form, and the message a list of the rules left out. Neither was built.

**Test.** `IndirectDoubtTest.twinsWhoseWindowsDifferHaveDifferentDigests` is expected to fail.
