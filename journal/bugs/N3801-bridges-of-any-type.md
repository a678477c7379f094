# N3801: a bridge of any type loses alerts when killed, and drops events whose shape changes

State: fixed

**Found by** a tester, which is a model. All three came with the fix of N2307. Release 0.2.0 dropped all such events, as
gaps.

| Script in `finds/bridges` | What happens | Cause |
|---|---|---|
| `killed_bridge_of_any_type.py` | A bridge that has just met new types is killed. Its rows of one time are shuffled, and 6 or 7 of 11 true failures get no verdict, with no gap | `Adopter` sends its spools all at once, and `Bridges.startOf` lifts events in the order of arrival |
| The same, `lives` | With no fault, 10 of 11 certain violations are suspects | Rows of one time race across the new types |
| `bridge_of_any_type_with_two_shapes.py` | With an optional field, about 430 of 1,500 events are dropped at 100 a second | `SourcePlan.with` replaces the type of that name, so each change of shape starts an incarnation |

The first was worse than the bug that had been fixed, which at least made a gap.

**Fix.** The chain of incarnations is gone. The bridge stays one source with one spool, whose list of types grows at its
end. A new type is written to the spool before its first event (`AddedTypes`). The sender, or an adopter, says hello again
before it sends that event, and the lane logs the added types (`Note.Widened`). Two shapes of one name are two types.

| Weighed | Why not |
|---|---|
| Adopt the chain's spools in order, and tag each successor | A tag proves the order of only two neighbours, so rows of one time would still race across three incarnations |
| A new visit to the same lane for each new type | It needs no level. But closing the old visit would end a gap that the bridge has inherited, and each hello may succeed a paused namesake |
| Undo the fix, and refuse the option | A bridge that declares every type in use would stop working |

**Test.** `BridgesTest.aBridgeOfAnyTypeKeepsTheOrderOfItsRows` has 400 types, with kills and restarts of every node.
`StrayEventsTest.aBridgeOfAnyTypeKeepsItsNewTypesUntilTheClusterCanTakeThem` has a lane below level 2.
All six cases of the first test failed before. The five cases in `finds/bridges` pass, as do their controls.

**Cost.** A round trip for each run of new types. A spool with added types has version 4, which an adopter of 0.2.0 leaves
alone. Below level 2 the lane refuses the longer hello. The emitter then keeps its events and says to finalize the upgrade,
and its rules wait as for any silent source. Room for the keys of drops is sized by the types that it started with.
