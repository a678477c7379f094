# N2509: with uneven zones, one fault stopped the cluster

State: fixed

**Found by** two testers, which are models, with `finds/operations/lost_zone_takes_most_voters.py` and
`finds/durability/zones_stop_the_cluster.py` (N2206).

**Cause.** Five machines always got five voters, even if three were in one zone. And whether the cluster could do
without a node was asked of a placement that still had it. So the only node of a second zone was never given up, even
with a full disk.

**Fix.** There are three voters if only that keeps most of them out of one zone, and `status` warns whenever one zone
has most. `LogPlacement.without` answers for the cluster as it would be.

**Test.** `UnevenZonesTest`. **Cost.** Zones of 3, 1 and 1 now survive any one zone, but not any two nodes.
