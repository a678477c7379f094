# N7101: a node that was behind said that the cluster keeps no events

State: fixed

**Found by** `BacktestTest` under `.ci/shake`. Just after `retention --keep-events` had succeeded, a node that had been paused refused a backtest for good, and advised that very command.

**Cause.** `GET /v1/kept-events` answered from the node's own map.

**Fix.** Before it refuses, the node catches up with the controller, as the other reads of settings do. If it cannot, it answers 503, and the command tries another node. A node that knows of kept events still needs no controller.

**Test.** `CutOffNodeTest.doesNotClaimThatNoEventsAreKept`, which got 400 before.

**Cost.** One call to the controller for each refusal.
