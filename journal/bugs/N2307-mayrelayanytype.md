# N2307: `mayRelayAnyType()` relays no type that was not declared

State: open

**Found by** a tester, which is a model, at commit c0e276ff, with `finds/emitters/bridge_of_any_type_drops_new_types.py`. This is its account. No fix has been merged.

`bridge_of_any_type_drops_new_types.py`. **Loss (as a gap), and missing alerts. Plain use.** Runs: 3 of 3.

bridges.md offers it to "relay types that you cannot list beforehand". Every such event gets `UNDECLARED`, for good, so no violation of those types is ever
reported. `LaggingBridgeTest` asks only for a suspect.

**Cause, read.** `Recorder.write` knows only the declared types, and `StrayEvents.report` turns each other event into a drop.

**Fix.** For this kind of source, send the event whole through its second source, which must then pause with the bridge. Or say in the docs that these events are dropped.
