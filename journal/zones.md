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

## Traffic that stays in its zone

An entry crosses to its backup's zone anyway, and then crossed again for each shard there. Now the backup feeds those.

| Question | Choice | Why |
|---|---|---|
| Always feed from both? | Only with zones | Both then route every entry, and twins no longer share one batch. What it would give a failover, open links, is had [more cheaply](large-clusters.md#fixed-costs) |
| How does the primary know how far those shards are? | They send it their subscriptions too, marked as wanting no entries | Admission, and resuming after a loss, need every copy's progress, and are unchanged |
| When does the backup learn of a commit? | At once, from an extra beat | With the next entry it would miss the feed's tick |
| How does a source get to its zone? | Its lane moves it | The directory's format is released, and primaries move. `Move` existed already |

A backup takes over its primary's head once a minute, and that head has forgotten sources below the primary's trim. So it is taken only once the backup's own map has that trim.

Six real nodes in three zones, with TLS and 30,000 events/s, one run each. Bytes are between nodes, with headers and control traffic.

| Feeds | Bytes an event across zones | Inside | Alert p99 |
|---|---|---|---|
| The primary | 168 | 29 | 545 ms |
| Both | 114 | 57 | 529 ms |

The aim of 80 is missed at this rate. Killing the leader's zone then gave a worst alert of 2.5 s. Sources' moves have run only in the simulator. The relays of other languages post over HTTP, and have no zone.
