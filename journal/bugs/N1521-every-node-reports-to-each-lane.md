# N1521: under posts without times, every node reports to each lane that takes them

State: fixed

**Cause.** A lane must know that no node holds an older post, and hears that from each node itself. At [hundreds of nodes](../large-clusters.md#fixed-costs) that is too many frames.

**Fix.** At level 3 only the first lane hears the nodes, and the others ask it. With N nodes and L lanes, that is 5 (N + L) questions a second, where it was 2.5 N L or more. A node that gets no posts also probed every lane once a second, and now probes the first. See [nodes as sources](../nodes-as-sources.md).

**Test.** `PostWatermarkTest.everyNodeReportsToOneLaneAlone`. The expected failure that it replaces wanted some node to report to no lane, which [N4081](N4081-post-to-a-node-that-was-long-cut-off.md) rules out.

**Left.** The counts are worked out, and were not measured on a large cluster. A node that does get posts still probes every lane once a second.
