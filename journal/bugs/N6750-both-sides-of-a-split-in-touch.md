# N6750: in a large cluster, both sides of a split counted as in touch

State: fixed

**Found by** the author of [the change](N6451-leader-of-hundreds-is-swamped.md), which is a model, on reading it again. It was never released.

**How it showed.** In the simulator, 48 nodes were split: three voters and one lane on one side, and the shards and seven lanes on the other. Twelve sources started on the voters' side. Three of them chose a lane on the other side, and had their events refused as late once the split had healed. So true violations came out as inconclusive.

**Cause.** To spare the voters, a lane that heard most nodes with shards counted as in touch, and let its frontier run on. Those nodes can be on the side with few voters. [Only one side](../split-clusters.md) may go on.

| Fix, weighed by reasoning | |
|---|---|
| Count only the nodes with shards | The loss of a zone takes half of them, and would stop every lane |
| Let the shards stand in for a second or two | Sources born in that time are still late |
| Every lane asks all voters again | 1,300 exchanges a second for each voter at 1,000 nodes, which is over half of a small machine |
| **A lane asks one voter in turn, which says when it last heard most voters** | Chosen. 430 a second. At first a lane asked them all after 600 ms without an answer, which would have swamped voters that were only slow |

**Fix.** `VoterContact` replaces `ShardContact`. Its two messages wait for level 3, and below that lanes ask all voters, as in 0.3.0.

**Test.** `LargeClusterTest.lanesOnTheSideWithTheShardsButFewVotersWaitForSourcesBornMeanwhile`, which fails without the fix.
Its first version also failed with the fix. Its sources knew all 48 addresses, most of which were out of reach, so their first contact took seconds. That is a [stated limit](../../docs/limits.md), and they now know one address on their own side.

**Cost.** Five small exchanges a second for each lane node.
