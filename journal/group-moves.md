# A parent's event moves groups, not children

## The problem

Closing an account must reach 500,000 open holds, and a rule may flip them a thousand times a second.

## Measured

`microbench/run FanOut`, on a busy 32-core EPYC machine. "Each child" is the same engine on a line that sets the
children's own variable, which is the path that every parent's event would take without groups.

| | 500,000 children | 5,000,000 |
|---|---|---|
| Stepping each child | 123 ms | 968 ms |
| The first group move, with cold caches and code | 0.28 ms | 0.28 ms |
| A flip, with 20 children coming and 20 going before it | 27 µs | 27 µs |
| A verdict for each child | 345 ms | not run |

The flips include making the 41 events.

## Design

The children of one parent are kept in a list for each state. If no line for that state reads or sets a variable, one
step decides for all, and the list gets a new state, deadline and evidence. Lists that move together are joined by
union-find. A row learns of the move at its own next step. Its old timer goes stale and is swept when its page comes due.

Snapshots write each row's true state, so groups are not in the stored format, and twins may group differently and still
have the same digest. `StorageIsInvisibleTest` holds an engine that groups everything to one that groups nothing.

## Wrong guess: every parent should have groups

Groups are heap objects, five of them between the index and the list. For an account of middling size they are never in
the cache, and those misses cannot be overlapped. A plain list needs only its first row, which the batch fetches anyway.
(We reasoned this from the cost of a miss, and did not time it alone.) So a list becomes a family when a parent's event
finds 32 rows in it, or unasked at 512. The plain list keeps no count, which a removal would have to fetch. Each row
records one more than the row before it, and the list is measured only when that bound is large. The price is that a
first event may walk up to 4,096 rows.

## Known limit

A rule may reach its rows by several partial bindings, such as organisation and account. A move through one leaves the
other's lists out of date. Only one of them at a time may have moved groups, and events of the other step each child
meanwhile. Once that has cost as much as there are moved rows, those are rewritten and the turn passes, so a small account
cannot keep a large organisation slow. Large parents of both kinds that alternate still cost by children. Nested groups
would fix that, and we did not build them.

## Guards on the children's numbers

A parent's guard such as `if held > limit` took a step for each child, to find that it held for none. A group now keeps the least and greatest of each number (`GroupGuards`), and a guard that those decide moves or skips the whole group.
A `set` still takes a step for each child, since a child's weight in the digest depends on its variables.
