# Rows, not an actor for each slice

## The problem

A slice behaves like an actor: an address, private state, a timer, one event at a time. Tallyfin has 200 million of
them, in two copies, on 96 GiB. That allows about 70 bytes each, and the CPU budget allows well under a microsecond for
all of an event's steps.

## What we compared

`rows-or-actors/Compare.java` keeps one rule (a hold is settled in 30 s and remembered for 3 minutes) in four ways, on
the same 1.9 million live holds with UUID keys. All four raised the same 3,054 alerts. CPU is the whole process's, with
garbage collection. Single runs on a busy 32-core EPYC machine, so read the ratios.

| Kept as | CPU ns an event | Bytes an instance |
|---|---|---|
| A virtual thread and a mailbox each | 12,352 | 1,257 |
| An object each in a `HashMap`, timers in a heap | 1,552 | 213 |
| An object each in a `HashMap`, timers in a linked list per duration | 562 | 181 |
| Rows off the heap (the engine) | 374 | 62 |

The first three are written by hand for this rule, and the actors are even spared timers of their own. The engine
interprets the rule and packs each key as well.

## Decision

Rows, owned by a shard that is the real actor. Plain objects came closer in CPU than we expected, only 1.5 times
dearer. They lose on memory, where 181 bytes would need 72 GB for the rows alone, and on what comes after: a heap of
objects can be neither copied on write for a checkpoint nor sent to disk by the page.

## The layout

**Rows move.** The usual design gives each instance a fixed slot and links it into a timer list. We write a row again,
at the end of its new state's page, whenever its deadline changes. The old row and its index entry were just read, so
the move costs no cache miss. In return:

- a page is a timer queue, and a row needs no links for it ([timers.md](timers.md));
- keys and texts of any length sit in the row, with no size classes;
- rows that were made together end together, and free whole pages.

**A row is 30 bytes and its keys.** All of that is state and evidence: two steps, each with a time, a source, a trigger
and a state. The deadline is not stored. It is the time of the last arrow, which the evidence holds anyway, plus the
state's duration. With a packed UUID that is 48 bytes. Our first sketch stored the deadline, the hash and the size too,
came to 60, and would have missed 72 with its index.

**The index costs 12 bytes**, not the 11 to 21 of a table that doubles, because it grows by a quarter, a block at a
time. The price is that an entry moves about five times while a table grows from nothing.

**Holes.** Open holds end at random, so their pages sat half empty until they were evacuated, and evacuation was a tenth
of the engine's time on a running cluster. New rows now fill holes, on shelves where timers rarely fire:

| | Evacuating only | Filling holes |
|---|---|---|
| Bytes an instance, five rules, full | 68.3 | 64.6 |
| The same 30 s after the start, when most holds are open | 74.3 | 68.0 |
| Time an event, relative | 1 | 0.96 to 0.99 |

We expected more speed from it. Pages with refilled holes must be scanned when they come due, which takes back some of
what evacuation cost.

## Snapshots

We had planned a short copy of a small shard. Copying a page only before it changes was no harder, and removed the need
for shards to be small. Starting a snapshot of 4.6 million rows takes 10 ms, and a row then takes 60 to 80 ns to write
and under 40 bytes. Writing raw pages would be several times faster. We did not, because the stored format would then be
the layout of memory, holes and process-local source numbers included.

The digest that twins compare is a sum over rows, kept up at each step. It is linear in each row's weight, so a group of
any size moves in it with one multiplication.
