# Credit

## The problem

A lane under pressure takes only events up to a horizon in event time. It used to say so by refusing a frame, and the emitter sent
the same records again a moment later. On real machines each load host went on sending 19 MB/s while nothing was accepted. In
`BackpressureTest`, where shards get no input for 20 s, four sources sent 45,472 records to have 6,798 accepted. They now send each once.

## Options

I compared these by reasoning, and built only the last.

| Option | Why not |
|---|---|
| Stop reading the socket | Promises, and the questions that keep a clock's bound tight, share the connection. A waiting source would look silent |
| Bytes for each source | The lane needs the oldest events, from whichever source, since only they move the frontier. Shares of bytes do not find them |
| A time in every acknowledgement | Once a second is too slow to catch up with, and a healthy cluster would pay for it |
| **A time for each connection, sent only when the horizon is within 2 s of the clock** | Chosen. A healthy lane sends nothing |

Refusal stays for emitters of protocol 2, and for credit that has to be taken back: a time says nothing about bytes, so a stalled log
or a full disk can outrun it. To keep that rare, a slow log halves the lane's window and regains it steadily. That one window replaces
the one that each emitter kept.

## What failed

The first version compared a record's time with the credit. Under real overload the cluster stood still for good, with idle nodes.
A resting source's second stretch of drops reached back, by its error bound, to the start of the first. So its promise stayed there,
the credit stayed 5 s past that promise, and the record began later than that. Credit now covers a record by its early bound, so
no source can wait for a credit that waits for its promise. The simulator had missed it because its applications emitted in rounds, never
between two steps of the sender.

## What credit does not cure

Two nodes of one core each, and `bench --rate 70000 --sources 8 --seconds 150 --profile overload --overload-factor 8
--overload-seconds 60`, on a shared machine: two runs checked 136,000 and 141,000 events a second of the 560,000 offered, and recovered
in 34 and 15 s. But in their worst 10 s they checked next to nothing. The nodes were fully busy then, half of it firing the timers of
holds whose captures had been dropped.
