# N4184: one wrong wall clock founded the cluster's time

State: fixed

**Found by** a tester, which is a model, with `finds/connectors/one_wrong_clock_founds_the_time.py`. Its control passed.

**How it showed.** The first node in `--bootstrap` had a wall clock that was 2 minutes fast. Cluster time stayed that far ahead, and posts with right times were refused as late.

**Cause.** With `--bootstrap`, and with `--init` too, a new cluster has one member. It elected the time at once, from its own vote.

**Fix.** An election in which nobody remembers a time needs three wall clocks, or two that agree. Two within 100 ms do at once, and two within 1 s after 5 s with no third. Two that are further apart wait, and `status` says why.
Votes come with every heartbeat, so setting the wrong clock ends the wait. A reset of cluster time follows the same rule.

A lone node thus has no time. It still takes rules and requests, since with no logs it runs nothing that needs one, and the logs are laid out only once there is a time.

| Option | Why not |
|---|---|
| Wait for the nodes that `--bootstrap` lists, or read their clocks as it probes them | The manual founds a cluster with `--init` and `--join`, which has no list |
| Refuse a second node whose clock differs | If the founder is the wrong one, its time is already saved |
| Found the time again when the third node joins | Lanes have made promises by then, and time would go back |
| With two clocks, take the earlier after a wait | A slow clock would found the time, and right times would be refused as over 1 s ahead |

**What went wrong.** My first version laid out the logs with no time. A node does not run such a map, and so never answered the third node's request to join.
Rules that a lone node had taken would also have made the first election look like a reset, which is a `clock` gap. A reset now needs a log that has been open.

**Test.** `ClusterTimeTest.norDoesItWhenNodesJoinOneByOne`, `twoWallClocksThatDisagreeFoundNoTimeUntilOneIsSet`, and the two after it. The first two fail without the fix.

**Cost.** Two nodes whose clocks are over a second apart do not start. A lone node's `status` has no time, and it tells emitters none.
