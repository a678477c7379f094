# Planned stops, and lanes that pile up

## The problem

A planned move dropped every connection, as a crash does, so a rolling restart held alerts for 8 to 12 s a node. Nothing told an operator when the next node could be stopped. And each
failover left one more lane on a survivor, where it stayed.

## Decisions

| Question | Choice | Why |
|---|---|---|
| How does a lane reach a node that is not its backup? | In two steps, as backup first | Its sources [stand by](standby-connections.md) there before they need to. A change of backup keeps their connections |
| How long does a move wait for them? | Until 99% are parked, or 4 s and twice the time that telling them takes | The backup may be full, or out of their reach |
| What does `SIGTERM` do? | Hands the logs over, for at most 8 s | Docker kills after 10 s. An operator need not learn a command |
| When may the next node stop? | `node can-stop` says | It needs every log's and shard's state, which a script cannot judge from `ready` |
| When is a lost copy of a log made again? | As soon as its holder is down | Until then the old segments have one copy |
| How do lanes spread again? | By count, after 8 calm seconds, one lane for each node at a time | Sources are levelled between lanes already, so the count stands for the load |

## Figures

A rolling restart of real processes under load, on four busy cores: the worst alert for each node was 1.1 to 1.7 s late.

Four nodes, then eight, then four, with 2,000 sources and all on four shared cores: no verdict was wrong. The worst alert was 5.7 s late in the halving. In the doubling it was 14.5 s, while
four more JVMs warmed up on the same cores, and no lane that had sources moved. Neither has been timed with cores to spare.

Run again on 14 cores that other work shared, at 30,000 events/s, the worst alert was 1.7 s late in the doubling and 1.2 s in the halving. That is still not full load.
