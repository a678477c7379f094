# N2307: `mayRelayAnyType()` relayed no type that was not declared

State: fixed

**Found by** a model testing the emitters on real processes, with `finds/emitters/bridge_of_any_type_drops_new_types.py`.

**How it showed.** Every such event got `UNDECLARED` and was a gap, so no violation of its type was ever reported.

**Cause.** The option only made rules wait. An incarnation's declarations are fixed in its spool and in the lane's log.

**The first fix** had the bridge pause at each new type, and go on as its own successor. It needed no level, but lost the order of rows ([N3801](N3801-bridges-of-any-type.md)).
Sending such events through the second source that reports strays would have lost it too.

**Fix.** The source adds declarations as it goes, as N3801 describes.

**Test.** `BridgesTest.aBridgeThatMayRelayAnyTypeRelaysNewOnesWholeAndInOrder`. `LaggingBridgeTest` asked for a suspect there, and now for no verdict.
