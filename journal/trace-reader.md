# Checking a file: fast, and in bounded memory

**Problem.** `check` should do 2M JSON events a second on 4 cores, on a file larger than memory whose sources interleave in any
way, and should still start at once on ten lines.

The figures here are from 4 pinned cores of a 32-core EPYC that other work kept at a load of 25 to 45, so compare only within a table.
Traces come from [`generate.py`](trace-reader/generate.py) `EVENTS 100000 1000` and the rules are `examples/tallyfin.rules`.

## Shape

The last line may be the earliest event, so nothing can be judged before everything is read. Streaming optimistically and starting
again on a late line would have to hold back its verdicts anyway, and standard input cannot be read twice. So there are two phases:
decode pieces in parallel and route them to inboxes that spill sorted runs, then run an engine for each range. The sorting is the
cluster's own, which `send` reuses too. Only the per-source clocks are sequential.

## JSON

| CPU for a 173-byte line, warm ([`Decode.java`](trace-reader/Decode.java)) | ns |
|---|---|
| Our short cut for flat objects, and decoding to the wire's form | 316 |
| A Jackson parser for each line, and the same decoding | 798 |
| One Jackson parser for the file, making maps, with no decoding | 292 |

Comparing names a word at a time later took the first row from 305 to 227.

We kept both: the short cut handles what it recognises and hands everything else, errors included, to Jackson, and a fuzz test
holds them equal. The third row was a surprise. Much of Jackson's cost in the second is setting up a parser for each line, so one parser
for each piece would narrow the gap, and we did not build that. It would help traces in which every line is nested or escaped, which now
take half as much CPU again in all.

## More ranges than threads

We expected small tables to stay in cache and run faster. They did not:

| Ranges, 10M events | 4 | 16 | 64 | 256 |
|---|---|---|---|---|
| User CPU s, two runs | 25.4, 24.3 | 26.2, 24.8 | 25.9, 24.6 | 24.5, 26.2 |

We dropped the idea, and came back to it for another reason: only the ranges being run have instances. Broadcast events are
copied to every range, so the first piece is sampled for them before the number is chosen.

## Memory

| Peak resident, MB | 10M events | 40M events |
|---|---|---|
| 512 MiB to sort in, default heap sizing | 2,380 | |
| 256 MiB, small initial heap, with G1 or the serial collector | 1,750 to 2,470 | |
| 256 MiB, fixed young generation, a full collection when the heap has doubled | 1,195 | 1,935 |
| The same with more ranges, and collecting while they are played | 787 | 743 |

Spilled batches are old garbage, and each collector preferred to grow. A hard cap on the heap was the obvious cure, and `-Xmx200m` is no
slower, but doubt about lost events lives on the heap, so a cap turns a large check into a failed one. A fixed 96 MiB young generation
broke small heaps. Events that share one instant are still sorted together: 3M of them do not fit in 200 MB.

## The compiler is the fixed cost

A check of 1M events took 8.4 CPU-s, of which 3.9 were the optimising compiler.

| Median wall s | 200,000 events | 3M | 10M |
|---|---|---|---|
| Default | 1.83 | 3.46 | 7.97 |
| First compiler only | 0.79 | 4.16 | 14.7 |
| Less inlining | 1.33 | 3.03 | 9.02 |

The launcher therefore uses only the first compiler for files under 200 MB, and less inlining for the rest: measured again, that
saved 24% of the CPU on 3M events and was level on 10M. Huge pages for the heap took a further 18% off 10M events.

## Start-up

| A check of 8 events, median | Wall ms | CPU ms |
|---|---|---|
| Plain | 692 | 1,511 |
| JDK 25's AOT cache | 387 | 992 |
| A static class archive | 388 | 817 |

The archive won on CPU, and can be trained on several commands. Two traps: on a machine with over 64 GB, `MaxRAMPercentage=50`
turns compressed pointers off and the archive is silently ignored; and a JVM that rejects an archive loses its default one too.
Picocli's classes are too old to be archived, and are now the largest part of what is left.

## Where it stands

10M events take 6.3 to 8.1 s, or 1.25 to 1.6M a second, which is short of the target on this busy machine. About 60% of the CPU is the engine's
three rule steps an event, 20% decoding, and 15% routing and spilling.
