# N170: keys of under 6 bytes corrupted native memory, and killed both twins' nodes

State: fixed

**Found by** a model whose fuzzer ran real nodes with keys such as `5_a`. The fix of [H6](H6-edits-names-and-releases.md) caused it, and no release has it.

**How it showed.** A silent source returned, and both nodes died with SIGSEGV in `free`, some time later.

**Cause.** `Memory.copy` said "copies at least a word", and for less it wrote before its target. Until that fix every entry of a map had a value, and so was long enough. The new map of chosen bindings has none.
The tests' keys were long, or too few for the map to shrink.

**Fix.** It copies any length, as its siblings always did. Padding the one caller would have left the trap.

**Test.** `MemoryTest.aCopyOfAnyLengthTouchesNothingBesideItsTarget`. **Cost.** One comparison.
