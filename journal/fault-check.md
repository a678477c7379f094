# Judging a cluster from outside

## The problem

The simulator runs the real actors, but not the real sockets, files, TLS, HTTP, launcher or spool locks. Its checks were
also written by those who wrote the code. The fault check had to run real processes, and share nothing with the product:
it was written from the docs, without reading the implementation.

## Decisions

| Question | Chosen | Not chosen, and why |
|---|---|---|
| What is the right answer? | An oracle of about 150 lines that knows six fixed rules | `slicewatch check` or the reference interpreter on the record. They share the product's compiler, and need every event |
| What is recorded? | Probes, and every hold that is not plainly clean. A verdict on anything unlisted is false | Every event. At 200,000 a second for four minutes that is 48 million lines |
| How does one lost event show? | A rule counts numbered ticks, and a probe makes it fail with the count | Reading instances at the end, which misses a loss and a repeat that cancel |
| How are links cut? | A network namespace for each node, and a wrong hardware address for the peer | A proxy closes or stalls whole connections, and cannot lose one direction. A blackhole route gives the sender an error at once |
| Is latency judged? | It is printed for each fault | A limit. The machine's load was 30 to 90 on 32 cores during these runs |

The alternatives were reasoned about, and not built.

## A wrong guess

The first version took `Emitter.tag()` after an `emit` for that event's effective time. The first run reported 5,273
wrong times and 439 false alerts, all the checker's own: the tag is the clock's present reading, 1 to 6 µs later. So a
history holds a span for each time, and the oracle has three truth values. A capture whose span covers its deadline may
count either way. The test of "exactly at the deadline is in time" moved to two sources that give their own times.

## What it found

| Run | Finding |
|---|---|
| `local --partitions --seed 1 --seconds 150` | A cut-off node adopted a dead process's spool, and kept it although it could not deliver, while a healthy emitter beside it could have. The source became silent, and 101 events were refused as late. An adopter now lets go |
| The same, seed 7 | A rule change lost its answer in a one-way partition. The repeat was answered with the time of the controller's own later change, which retires old versions, 10 s after the edit. The verdicts were right. The answer now names the edit |

Neither was a false alert or the loss of an accepted event. Both lay between parts that had each been tested alone.

A third failure was the harness's own. Seed 42 drained all three nodes whose addresses new clients were given, so they
could reach nothing. It now gives them three current members after each drain.
