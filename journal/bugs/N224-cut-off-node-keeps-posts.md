# N224: a node that had long been cut off kept each post for 8 s, and the retries were blamed

State: fixed

**Found by** a model that followed the runbooks under a partition. baf7057 has it too.

**How it showed.** A node was cut off from the others for 60 s, while clients still reached it. From 20 s on, every capture that went there got a 503 after 8 s, and was then accepted by another node too late. 103 false violations stood after healing.

**Cause.** Lanes await retries for 15 s after a node is marked down, and then forget it. The node did not know that, and went on waiting for its lanes. The manual called it the client's own delay, but the node's `/healthz` was 200.

**Fix.** Once posts without times are in use, each node probes each lane once a second, and the lane answers with its next commit. After seven probes in vain the node refuses that lane's posts at once, and with `Retry-After: 0` if it reaches none.
The last post that it kept is then back with its client while the lanes still await retries.

| Weighed | Why not |
|---|---|
| Notice that lanes have stopped asking | A cut-off node may hold a primary of its own, which goes on asking and can commit nothing |
| Count seconds, and not probes | A node that was paused would refuse the posts in its port. Passing them on is what withdraws the violations that they would have averted |
| Report the kept posts after healing, as in [N165](N165-slow-join-turns-posts-away.md) | The false violations would stand for as long as the partition, and a gap for all keys would then withdraw the true ones too |

**Test.** `DelayedPostsTest.aNodeThatHasLongBeenCutOffTurnsPostsAwayAtOnceUntilItIsBack` and `butOneThatWasPausedPassesOnWhatItHeld`. They came with the new answer, so only the tester's script failed before.

**Cost.** Two small messages a second for each node and lane. While every lane is down, a client that obeys `Retry-After` retries without a pause.
