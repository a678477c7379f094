# N6952: the simulator's backtest gave up behind a slow disk's queue

State: fixed

**Found by** a tester, which is a model, with seed 12810004136 at b67779f6. Three earlier seeds had ended alike, and had not been traced.

**How it showed.** `NO_CRASH`: a read of a kept file got no answer in the oracle's 4 s. The slow disk of that node had ended 7 s before.

**Cause.** The simulator's, not the product's. Its disk fixes an operation's duration when it is queued. So the writes that a kept file
had queued during the fault still took up to 0.15 s each after it, and the read waited behind them.

**Fix.** Before the backtests, the oracle waits until no disk has an operation left from such a fault. The limit of 4 s stays.
To price an operation when it starts would be truer, but would give every seed with a slow disk another history.

**Test.** The seed, which failed before. Its history is the same up to the backtests.
