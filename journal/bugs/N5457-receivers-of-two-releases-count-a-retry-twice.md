# N5457: beside nodes of 0.3.0, receivers of two releases count a retry twice

State: fixed

**Found by** a tester, which is a model, that upgraded a cluster under load, with one `otlp` receiver of 0.3.0 and one of 0.4.0.

**How it showed.** A third of the requests were sent to both receivers, byte for byte. Of about 26,700 spans, 2,571 gave a false violation of `at most once`. One span shows it too.
Two receivers of 0.3.0 count it once. With new nodes it is no violation, also if a new receiver replaces an old one between the tries.

**Cause.** By reading: the two releases hash a record differently. A new lane knows the version of a batch's IDs, and doubts what it cannot compare. An old lane takes both hashes for new records.

**Fix.** A new receiver waits, and logs why, until every node is new. It posts to `/v1/relay/ids`, which an old node lacks, and a new node answers 503 while its map has an old member. That is checked for each batch, and needs only the emit role.

| Other option | Why not |
|---|---|
| Check only at the receiver's start | A node may go back later |
| Check only in the new node | An old node passes on new hashes as old ones, and the lane compares them |
| Wait for level 3 | Whoever had upgraded the receivers would have to give up going back |
| Send the old hashes until level 3 | It keeps a second mechanism, and the bug N5150 |

**Test.** `RelayCallsTest.aBatchWithIdsWaitsForANodeThatKnowsTheirVersion`, which failed before, and `RelayRoutesTest`, which calls the node's check directly. No test of the suite has a real old node.

**Cost.** A receiver that is upgraded too early takes nothing, also while an old node is down but still a member. If only new nodes refuse it, its log says so after 30 s.

**Left.** By reading: a batch that passed the check just before a node went back could still reach that node, if it became primary while the batch was being retried. The manual has receivers go back first.
