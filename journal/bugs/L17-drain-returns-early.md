# L17: `node drain` said that a node had left while it held copies

State: fixed

**Found by** a model that followed the runbooks on real processes.

**How it showed.** A member's address was answered by a node of another cluster, and `drain` returned at once. Separately, the advice for a damaged `settings` lost
`--machine`, after which both copies of two lanes shared a machine.

**Cause.** The command took absence from any node's list of members for having left. The advice named only `--port`.

**Fix.** It asks members that are up first, and believes only a node of the same cluster that runs a map and has a leader. Otherwise it asks the next. The advice names
all the options, and `status` counts two holders on one machine as one copy.

**Test.** `UpAndNodeTest.aDrainTakesNoOtherClustersWordThatTheNodeHasLeft`.

**Cost.** None.
