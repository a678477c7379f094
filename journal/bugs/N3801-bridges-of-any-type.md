# N3801: a bridge of any type loses alerts when killed, and drops events whose shape changes

State: open

**Found by** a tester, which is a model. All three came with the fix of N2307. Release 0.2.0 dropped all such events, as
gaps. The causes were only read, and no fix has been tried.

| Script in `finds/bridges` | What happens | Cause |
|---|---|---|
| `killed_bridge_of_any_type.py` | A bridge that has just met new types is killed. Its rows of one time are shuffled, and 6 or 7 of 11 true failures get no verdict, with no gap | `Adopter` sends its spools all at once, and `Bridges.startOf` lifts events in the order of arrival |
| The same, `lives` | With no fault, 10 of 11 certain violations are suspects | Rows of one time race across the new types |
| `bridge_of_any_type_with_two_shapes.py` | With an optional field, about 430 of 1,500 events are dropped at 100 a second | `SourcePlan.with` replaces the type of that name, so each change of shape starts an incarnation |

The first is worse than the bug that was fixed, which at least made a gap. Adopt the spools one after another, or undo
that fix.
