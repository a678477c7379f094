# N8554: in a pass that was not sieved, all of a parent's children left the rings in one turn

State: fixed

**Found by** a model that read the code, and confirmed in the engine alone.

**Cause.** A sieved pass limits the rows that a rule hands from the rings to the engine, and the rule sits the pass out if it has more. A pass in which the rule is edited, or in which races want all of its events, had no such limit. It also read all of them from tiles at once, while the shard's other rules waited.

**Fix.** `SievePass.giveWhole` applies the same limit, to children and to deadlines. No verdict depends on where a row is.

**Test.** Both cases of `HandOversInTurnsTest` failed before. The property tests of races run with a limit of one row.

**Left.** The events of a crowd bypass the passes, and still take what they match at once.
