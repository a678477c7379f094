# N1521: under posts without times, every node reports to each lane that takes them

State: open

**Cause.** A lane must know that no node holds an older post, and hears that from each node itself. At [hundreds of nodes](../large-clusters.md#fixed-costs) that is too many frames. One node could gather the reports, at the price of a hop and a failover of its own.

**Test.** `PostLeasesTest.postsToOneNodeDoNotMakeEveryNodeReportToALane` is expected to fail. Posts go to one node, and all six report.
