# N2307: `mayRelayAnyType()` relayed no type that was not declared

State: fixed

**Found by** a model testing the emitters on real processes, with `finds/emitters/bridge_of_any_type_drops_new_types.py`.

**How it showed.** Every such event got `UNDECLARED` and was a gap, so no violation of its type was ever reported.

**Cause.** The option only made rules wait. An incarnation's declarations are fixed in its spool and in the lane's log.

**Fix.** At the first event of a new type the bridge pauses, and goes on as its own successor, which declares that type too (`Incarnations`). The successor takes events at once, and contacts the cluster once the pause is logged.

| Weighed | Why not |
|---|---|
| Send the event whole through the second source that reports strays | Events of two sources race, so a bridge's own order would be lost for good |
| A message that adds declarations | It needs a new level, a new spool format, and a fallback until then |

**Test.** `BridgesTest.aBridgeThatMayRelayAnyTypeRelaysNewOnesWholeAndInOrder`. `LaggingBridgeTest` asked for a suspect there, and now for no verdict.

**Cost.** One spool and a few round trips for each new type. With 256 of them unanswered, `hasRoom()` is false. A type that no rule file declares is not waited for, so its first events may be counted as late, which touches no rule.
