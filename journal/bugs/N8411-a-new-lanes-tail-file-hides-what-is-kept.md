# N8411: a loss of power just after a lane was added hid all earlier events from backtests

State: fixed

**Found by** the simulator, in seeds 15300000031 at `49ba18f2` and 14500000293 at `dc865651`.

**How it showed.** No disk was full, but a backtest said that nothing was kept from before that lane began. No live verdict was wrong.

**Cause.** The lane's first entries survived only in a tail file, which has no head. `KeptLane.seek` could start only from a head, so the lane seemed to lack all earlier time.

**Fix.** A tail file at offset 0 needs no head.

**Test.** Both seeds fail at their commits, and pass there with this fix alone. They are in `seeds.csv`, where their histories may change.
A case for `KeptEventsTest` was tried and dropped. It did not produce such a file, and failed with and without the fix, since the live rules had not judged its last events either.
