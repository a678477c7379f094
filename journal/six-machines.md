# The whole load on six machines

## The question

Four pinned nodes on one machine [carry 2M events/s](tallyfin-whole.md) from 40,000 sources. Loopback hides what 40,000 sources' packets cost a machine, and those runs measured only 30 s.
Do six machines of four cores carry that load for ten minutes at full state, and through the loss of one?
