# Zones

## The problem

Placement knew only machines. With nodes in three zones, a quarter to a third of all pairs shared one, and its loss stopped every alert. Giving the zone as `--machine` worked, but
left three voters where there could be five, and soon two of them in one zone.

## Decisions

| Question | Choice | Why |
|---|---|---|
| A rule or a preference? | A rule while two zones are up, and none otherwise | A preference would have to be weighed in each of the five places that choose a node. They all ask `LogPlacement.canPair` already. Machines stay a rule even if only one is up, since "accepted" means two machines |
| A node without a zone | Pairs with any | A cluster can take on zones node by node |
| Spares | From the third zone first | The survivor of a pair must find one that it can pair with before any node is known to be down |
| Voters | The emptiest zone first, then the emptiest machine | Five are 2, 2 and 1 |

With only two zones, a failover waits until the lost zone is marked down, and only the zone with most of the voters can go on.

## Not done

Traffic does not stay in its zone. That needs each copy of a lane to feed the shards beside it, and sources to choose a lane by zone.
