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

## Second round: idle cores, not slow code

10M events took 5.4 s on 4 reserved cores, for 16 CPU-s. A CPU profile cannot show the missing 5 s. Sampling the process's CPU every
100 ms did: the engines kept all four cores busy, and the readers only 2.4. Three things stopped them. A reader that filled a range's inbox
sorted and spilled it while the others queued for that range. The compiler's thread took a core from whichever reader had the next turn.
And each young collection copied batches to fresh pages, for up to 40 ms. Figures in this part are single runs or medians of 3 to 11, with
other work on the machine's other cores, and traces come from [`Generate.java`](trace-reader/Generate.java).

| Design | |
|---|---|
| Smaller spills, from the start | Not built. It keeps the locks, and still sorts and encodes each event twice |
| A private external sort in each reader | Not built. It would be a second copy of the inbox |
| Judge while reading, and start again on a late line | Not built. Every range's instances are live at once, and standard input cannot be read twice |
| **Pile the batches up as they are, and feed them to the inbox by their first times** | A nearly ordered file is never sorted on disk. Any other falls back on the inbox's own sort, now in parallel |

With that, and with readers that leave a finished piece for whoever brings the one before it (`Turns`), reading kept 3.9 cores busy: 3.6 s, and
440 MB resident in place of 800.

The first version was wrong for a file with one source after another: 1.5 GB resident, and out of memory in a heap of 250 MB. Each inbox
kept the arrays of its largest sort after it had been played. Dropping it gave 680 MB, 320 MB in the small heap, and 3.8 s where the old
design took 6.4. The same change lets 2M events at a single instant fit in that heap.

More ranges now do help a little (1M events: 1,000 ms with 4, 860 with 16; 10M: 3,690 with 12, 3,540 with 64), and the largest goes first.
They hurt with 3,000 rules, where 11% of the CPU was engines preparing rules, so rules count against the number of ranges.

### Escapes and nesting

Python's `json.dumps` escapes every non-ASCII character, and real logs have nested members, so these are not rare lines. The short cut now
takes both. It unescapes in place, and only once the whole object has passed, since Jackson must be able to read the line if it has not.

| 1M events, wall s | Before | After |
|---|---|---|
| Plain | 0.94 to 1.07 | 0.73 to 1.09 |
| Escaped keys | 2.05 to 2.19 | 0.93 to 1.11 |
| A nested member | 2.12 to 2.39 | 1.01 |

Names seemed the next thing: finding members and sources was 60 of the decoder's 235 ns. A table with 16 bytes of each name in its slot, also
put in front of the shared table of sources ([patch](trace-reader/inline-names.patch)), changed nothing: 2,385 and 2,330 ms of decoding before,
2,480 and 2,312 after. The guess is that the profile charges those look-ups for mispredicted branches that any design would have.

### The ahead-of-time cache, again

It lost to the class archive above on a check of 8 events, but that was the wrong test. The cache also holds method profiles, so hot methods
skip the profiling tier, whose counters four threads fight over.

| Wall ms | 8 events | 100,000 | 1M | 2M |
|---|---|---|---|---|
| Class archive, first compiler only | 175 | 347 | 858 | |
| Class archive, both compilers | | | 1,207 | 1,622 |
| Cache, first compiler only | 158 | 291 | 783 | 1,421 |
| Cache, both compilers | 160 | 517 | 906 | 1,384 |

So the choice by file size stays. Six compiler threads took 7% more off 2M events. Eager compilation, other delays and fewer loop
optimisations were within the noise. Training takes 3.5 s of the first build, which is about 10 s in all with Maven's cache full.

Picocli was then 90 ms of a small check's 160. Rewriting its classes to a version that the cache accepts saved 27 ms, which is not worth
patching a library. Reading the usual `check` line by hand, and leaving all else to picocli, saved 35, and a test holds the two equal. What
is left is 45 ms to load the cache, and 30 ms in which the JVM generates classes for pattern switches. The other commands still pay for picocli.

The checkout's launcher takes about 15 ms, most of it the checksum. Comparing times in place of contents would save half, and could run a stale build
in a copied checkout, so it was left.

### Where it stands

On 4 reserved cores, against commit `5dfef4a`, whose engine was also slower:

| Events | Before | After |
|---|---|---|
| 8 | 190 ms | 119 ms |
| 100,000 | 368 ms | 275 ms |
| 1M | 974 ms | 772 ms |
| 10M | 5.0 s | 3.1 to 3.7 s, and 4.4 s through a pipe |
| 30M, in 5.2 GB | 14.1 s | 7.6 to 8.5 s, in 680 MB; 7.8 s in 360 MB with `-XX:MaxRAM=500m` |

On 10M, the engines take 45% of the CPU, decoding 22%, routing and piling 11%, and the compilers 15%. Under about 2M events, start-up and
compiling keep the rate below 2M a second.

## An outside reading of the rules

A model in Python, written from the specification alone, agreed with `check` on random rules with up to three levels, decimals, overflows,
tags, ties between non-ASCII sources, and lost lines; and with `send` and `alerts` on three nodes. It found no wrong answer. Trying sizes did
find a crash: `send` with 100,000 sources ran out of memory mappings, and the JVM died with status 1. It now refuses over 60,000.
