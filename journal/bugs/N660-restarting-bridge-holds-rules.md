# N660: a bridge that kept restarting held its rules for ever, with no gap

State: fixed

**Found by** a model that tested the fix of [W16](W16-redeployed-bridge.md) on real processes, before it was released.

**How it showed.** A bridge started every 3 s, promised the same old time, and paused. With a source wait of 5 s, there was no verdict and no gap 28 s after a deadline. A periodic
job whose clock was an hour behind did the same.

**Cause.** Each successor was a new source, and got a whole new wait.

**Fix.** It gets one only if its predecessor promised further than what that had itself inherited. Otherwise it inherits the silence too (`Bridges.passOnSilence`). A successor also
starts at its predecessor's promise, so that repeating it is no sign of life.

| Weighed | Why not |
|---|---|
| Always pass the silence on | A healthy successor that came after 29 s would have 1 s to get going |
| Pass on when the predecessor was last heard | The hello of each killed process's adopter would renew that |

**Test.** `PostedBridgesTest.aBridgeThatKeepsRestartingWithoutGettingOnCountsAsSilent`.

**Cost.** It is not logged, so a failover gives one more wait. Backpressure counted as silence until [N800](N800-backpressure-inherited-as-silence.md). A bridge that repeats an event at each start is [N667](N667-bridge-repeats-an-event.md).
