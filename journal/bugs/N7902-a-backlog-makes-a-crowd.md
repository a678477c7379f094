# N7902: a backlog's wide bounds can make a `crowded` gap

State: partly fixed

**Found by** a model, in a study of backlogs.

**How it shows.** After a long outage, small nodes report `crowded` gaps though no event was lost, at a load that they carry in calm.

**Cause.** An outage widens bounds by 1.25 ms a second, and a pass held every event within reach, at about 700 bytes each, in 3/32 of the node's memory.

**Fix, for rules that the sieve takes.** [Sketches](../sketches.md) take 32 bytes for each copy on the node. In one process with the shares of 2 GiB, 2M events/s and the bounds of five minutes gave over 1,000 such verdicts before, and none now.

**Left.** The engine must still hold all the events within reach of one that it is given.

| Case | A crowd after five minutes, for each GiB of `--memory`, by calculation |
|---|---|
| A rule that the sieve does not take | From about 130,000 events a second in one shard, or 50,000 with a window or a look-up |
| One key that has a race or a failure | From about 160,000 events a second of that key. Only the rules that share its row get the gap |

Giving the engine only the events whose keys matter needs it to say which of its bindings are due, which windows, look-ups and gaps cannot yet do. For one key, it would have to replay from disk. Neither was built.

**Test.** `SketchesTest.aBusyRuleThatTheSieveCannotTakeHasNoCrowd` is expected to fail.
