# The path of `emit`

`emit` must never block, throw or allocate, stay within 5 µs, and lose nothing when its process is killed. Several
threads share a source, whose sequence order and time order must agree.

All figures are from a 32-core AMD EPYC virtual machine that other work kept at a load of 25 to 40. They are single runs,
in ns, and include one reading of the clock (27 ns). The command is `microbench/run emit-latency`.

## No lock

The plain design stamps and appends under one lock, which keeps times in order for free. `emit-path/spin-lock.patch` is
that design. The one kept claims space with a single atomic add, and lets the sender put times in order afterwards by
raising each to the one before it, which is what the definition of effective time says anyway.

| 8 threads, 200,000 events/s each | Median | p99 | p99.9 |
|---|---|---|---|
| Spin lock, 32 cores | 643 | 8,511 | 42,495 |
| Atomic add, 32 cores | 291 | 811 | 3,935 |
| Spin lock, 4 cores | 451 | 19,839 | 309,247 |
| Atomic add, 4 cores | 341 | 923 | 3,151 |

The lock loses whenever its holder is descheduled. The price of the add is that a tag is an upper bound on an event's time
and not the time itself, since a promise can overtake an `emit` that is under way. A loop of two compare-and-sets would give
exact times, but its tail is a lottery under contention; it was not built.

## Chunks, not a circle

100,000 drops with the longest keys need 50 MB for each key field. A sparse file makes that free only if it is not
touched, and a circular buffer touches all of itself in time: a source with 25 events a second would come to own its whole
32 MiB in six hours. So the ring is a chain of 16 KiB chunks, the lowest free one first. 10,000 sources at 25 events a
second take 36 KiB of shared memory and under 6 KiB of heap each.

Each chunk names the one *before* it. Forward links were the first idea, but a link cannot be written atomically with the
move of the tail, so a kill between the two left the order of chunks unknown. Generation numbers mended that and left the
losers of a race to be told apart. With backward links, the one compare-and-set publishes everything.

Drops are records in the same ring, so that they keep their place in the order with no second structure.

## The first measurements

| | Median | p99 | p99.9 | Maximum |
|---|---|---|---|---|
| One thread, a loop | 170 | 711 | 1,263 | 403,455 |
| 8 threads, 200,000/s each | 321 | 943 | 6,047 | 2,441,215 |
| 8 threads, a loop | 451 | 3,599 | 7,935 | 2,260,991 |
| Cluster down, 20,000/s | 230 | 883 | 5,247 | 434,175 |
| Buffer full, 20,000/s | 171 | 983 | 5,407 | 199,679 |
| 50/s, asleep in between | 10,751 | 17,279 | 62,719 | 226,303 |
| 50/s, caches evicted | 7,999 | 12,415 | 72,703 | 966,655 |
| 50/s, a new JVM | 11,967 | 30,975 | 131,071 | 156,671 |

The 8-thread p99.9 at 200,000/s ranged from 2,095 to 6,047 over three runs, with the machine's load. JMH gives a mean of
158 ± 29 in a loop.

**At 50 events a second the 5 µs is missed, even at the median.** The code is compiled then, and the time is spread evenly:
2.2 µs to find the thread's event, 1.9 and 1.3 for the two keys, 0.4 for the amount and 4.8 to stamp and append. That
looks like cache and TLB misses everywhere rather than one thing to fix; no hardware counters were read. Huge pages gave
7.8 µs and no loop unrolling 8.9, but a library cannot ask for either. `emit-path/ColdFloor.java`, which only reads the
clock and copies two strings, takes 1.0 µs at the median and 7.5 at p99.9 here. So a leaner `emit` could meet the target at
the median, and none could at p99.9 on this machine. Packing keys in the sender would save under 3 µs, and was not tried.

A new JVM was far worse, at 47 µs, because 50 calls a second leave the code interpreted for minutes. The library now emits
30,000 events into a scratch spool, a second after it starts, which brought that to 12 µs.

## Trying to make the cold path lean

It got about a tenth faster at the median, which is near the noise. What did improve is a new JVM's first call and its tail.

How cold a call is depends on what else the host is doing: one build gave medians from 2 to 8 µs within minutes. So variants were loaded
side by side in one JVM, and called in turn, 20 ms apart. Even then, the same code differs by a microsecond or two with where its objects fall.

| Median ns at 50 a second, in one such run each | Caller interpreted | Caller compiled |
|---|---|---|
| Before | 10,666 to 17,867 | 3,224 to 7,972 |
| Fewer objects, no copy routine, a better warm-up (kept) | 9,654 to 11,727 | 2,664 to 8,342 |
| The same with no packing of keys, as if the sender did it | 11,407 against 10,756 | 2,704 against 2,664 |
| The same, reading the tail and the type early ([patch](emit-path/prefetch.patch)) | 10,446 and 11,357 | 6,239 to 8,974 |
| That, with loops that the compiler cannot unroll | 9,895 and 11,858 | 5,979 to 8,753 |
| Methods that do nothing but read the clock | 3,886 | 501 to 781 |

The last row is the important one. A service that emits seldom runs its own call site in the interpreter, and that alone takes most of 5 µs.
Clock readings between the steps gave, in ns: thread-local 500, first key 1,750, second key 660, number and tag 310, type 380, stamp 630, tail 740,
write 430. Packing a UUID reads no memory and still takes 500, so much of the cost is fetching code, and no step is worth a new spool format.

The compiler's log showed that the warm-up had not done its job. Its own caller was compiled and absorbed the small public methods, which
stayed in the profiling tier. And the application's first thread took a branch of `ThreadLocal` that the warm-up never had, which threw away the
code for `event`. Now the caller stays interpreted, and each round has a new thread. The first call fell from about 200 µs to 50, and the p99 of the
first 180 calls from 65 to 140 µs to 17 to 33. Making odd values rare in the warm-up, to keep their code out of line
([patch](emit-path/narrow-warm-up.patch)), lost that gain in the tail and did not help the median.

Three runs on an otherwise idle machine of 32 cores, with the cases running at once on cores of their own. The old code is beside
them, and asleep it was clearly better.

| ns | Median | Before | p99.9 | Before | Maximum |
|---|---|---|---|---|---|
| One thread, a loop | 211 to 221 | 211 to 221 | 1,159 to 1,743 | 1,215 to 1,495 | 4.0 ms |
| 8 threads, 200,000/s each | 341 to 481 | 321 to 461 | 1,927 to 11,647 | 2,399 to 2,911 | 8.8 ms |
| 8 threads, a loop | 391 to 551 | 381 to 471 | 10,495 to 25,599 | 6,495 to 17,919 | 5.7 ms |
| Cluster down | 201 to 210 | 210 to 220 | 3,887 to 5,279 | 3,727 to 4,863 | 0.9 ms |
| Buffer full | 221 to 531 | 230 to 371 | 6,655 to 11,647 | 4,383 to 9,599 | 3.4 ms |
| 50/s, asleep in between | 6,399 to 10,431 | 5,311 to 5,983 | 30,207 to 96,767 | 33,279 to 63,999 | 6.7 ms |
| 50/s, caches evicted | 5,919 to 6,783 | 5,599 to 5,951 | 35,839 to 60,415 | 20,095 to 69,119 | 0.2 ms |
| 50/s, a new JVM | 7,455 to 9,087 | 6,623 to 7,647 | 79,871 to 122,367 | 104,959 to 187,391 | 0.2 ms |

The cause was one of the "savings". To spare the collector's tables, an event stored its type only if that had changed. With one type, only
a thread's first event took the branch, so a new thread threw away the *caller's* compiled code, which at 50 calls a second never came back.
The compiler's log showed it, and medians of two runs at once confirmed it: 5,727 and 5,887 before, 9,087 and 9,471 with the branch, 4,927 and
5,407 without. On a cold path, a rare branch costs more than the work that it skips.

The final code, three runs on 8 reserved cores of a busy machine. The host was in a warmer state than above, and the old code was not run then,
so most of the difference between the two tables is not the code's.

| ns | Median | p99.9 | Maximum |
|---|---|---|---|
| One thread, a loop, which drops 15 to 82% | 121 to 140 | 291 to 983 | 0.6 ms |
| 8 threads, 200,000/s each | 231 to 250 | 1,503 to 3,103 | 6.3 ms |
| 8 threads, a loop | 371 to 571 | 5,215 to 15,423 | 9.9 ms |
| Cluster down | 120 to 130 | 643 to 883 | 0.11 ms |
| Buffer full | 140 | 1,167 to 1,407 | 0.12 ms |
| 50/s, asleep in between | 2,863 to 3,055 | 9,535 to 23,167 | 0.05 ms |
| 50/s, caches evicted | 5,087 to 5,375 | 23,679 to 45,823 | 0.09 ms |
| 50/s, a new JVM | 3,967 to 4,767 | 81,407 to 87,039 | 0.17 ms |

## Staying full

A buffer that had overflowed took events again as soon as one chunk was free, so a lagging source alternated between events and drops with
keys. Each such drop costs the cluster more than an event, and the overload fed itself. Now it drops until three quarters are free, so an episode
has at most `knownDrops` keyed drops and then one blind stretch. The price is more drops after a single short overflow.

## The sender

One thread that does nothing but emit, about 6M events a second, outruns the sender, and over half of its events are
dropped. Two guesses at the cause were wrong, though both were real faults: the socket's queue was allocated anew for each
batch (600 MB/s of garbage), and sending resumed only on an acknowledgement. The profile then showed the sender busy, half
of it in the socket's `write`. At that rate it still makes about 17 bytes of garbage an event; the emitting thread makes
none.

## Overflow, spools and bounds in detail

A second after a process's first emitter starts, a background thread rehearses `emit` on a scratch buffer for under a second, so that the JVM compiles it even if events are rare. For an `UNDECLARED` or `CLOSED` event, `emit` opens a second source with the same name to report the drop, which takes a lock and makes a spool.

The first 100,000 drops in a row keep their type, keys and time, as long as the spool's file system has room for them
and they fit in 2 GiB. The cluster uses those keys only for the first 1,000, and takes the rest as a [mass loss](../docs/reference/gaps.md#mass-loss).
After the 100,000, the emitter too knows only the stretch of time. A buffer that has overflowed takes events again once
three quarters of it are free: one long gap costs an overloaded cluster far less than many short ones. If it has dropped
past those 100,000 under backpressure, it also waits until the cluster is behind by less than three quarters of the time that
the buffer held, or 2 s, since it would only overflow again. A second without events, or a `flush` with none, ends that wait.

An idle source takes 36 KiB, and a spool keeps the most memory that it has needed until it is closed. A spool stops growing, and drops, when 4 MiB are left or a write finds no room. With under 1 GiB free, `emit` makes that write itself each time that the spool grows, so a full volume is a gap and never an error. An emitter that finds no room at all keeps its spool in its own memory, where nobody can adopt it. Emitters and nodes look for spools to adopt twice a second, and agents ten times.

| When | The bound is |
|---|---|
| The network is quiet | Half a round trip and about 0.3 ms. `stats().clockErrorNs()` gives it without the drift |
| Its lane has 200 sources or more, and it emits under about 800 events a second | 2 to 3 ms more, since the frame's [own arrival](../docs/contributing/protocol.md#tentative-frames) serves as the second reading |
| The host is cut off, or the cluster is down or has not been reached yet | 1.25 ms more for each second of that. It passes 1 s after 13 minutes |
| A time daemon slewed the host's clock by more than that | Wider by as much, between the two readings |
| The host was suspended, or its monotonic clock stopped | As long as that lasted, for the events of the tick around it |
| The lane is slow to answer | Later by as much. A busy source first waits up to 3 s for a quicker answer, if this one took 20 ms more than usual |
| A tag or an earlier event puts the event ahead of the clock | Wider by as much |

A slew that is undone before the next reading shows only against Linux's unslewed clock. The emitter reads that on Java 22 and later, if the
application has `--enable-native-access`. The agent always does, while it runs. A new agent allows for whatever the clock has gained or lost since the last one.

Setting the host's wall clock changes nothing once the cluster has answered. Before that, it gives tags their times, and a
jump ahead is taken for a suspension.

Just after a suspension, the emitter may take a good time or tag for one that is over 1 s ahead, and drop its event. The next events then lack its lift, so the cluster makes a `clock` gap for them.

## Why Python is not within 5 µs

On a busy machine `emit` took 7.8 to 11.4 µs in Python 3.11 and 4.3 to 6.1 in Node 20, and with a tag 17 and 5.8 to 8.3. Python's calls, timed alone there, were: `fstat` 1.3 µs, `write` 1.0, `getpid` 0.3, the clocks 0.3,
the line 0.4, and JSON 2.7, or 1.4 by hand. That is 4.8 µs at best before any line of the client runs. The `fstat` is what keeps an event out of a deleted log, or out of a descriptor that a daemon has reused.
So 5 µs needs a spool in shared memory or a compiled module. Neither was built.

Python now writes events of only text and integers by hand, and both clients check a tag without formatting it again. [`time-clients`](emit-path/time-clients) ran the clients of 0.3.0 and these in turn, three times,
on four cores of a machine that ran one small cluster besides. The medians are in µs, at 20,000 events/s:

| | 0.3.0 | Now | With a tag, 0.3.0 | Now |
|---|---|---|---|---|
| Python 3.11 | 21.5, 11.5, 11.6 | 8.6, 8.7, 8.7 | 20.5, 19.3, 19.7 | 13.1, 12.9, 13.0 |
| Node 20 | 8.7, 5.9, 5.2 | 5.6, 5.6, 5.6 | 7.5, 7.2, 7.0 | 7.2, 7.0, 6.8 |

**Both still miss,** and Node gained nothing that shows. Its `fstat` takes 1.5 µs and its `write` 1.9.

| Tried or weighed | |
|---|---|
| In place of Python's `fstat`, an odd file position that marks the descriptor, and `access` on the path | Built. A look-up of the path costs what `fstat` does. I had believed one noisy timing of 2.5 µs for that |
| Checking the log at most once a millisecond | It would bring Node to about 4.1 µs and Python to 7. But an event just after a deletion would be lost, where now it goes to a new spool |
| Writing Node's JSON by hand too ([patch](emit-path/json-by-hand-in-node.patch)) | Built. Without an agent, 3.8 and 3.9 µs against 4.0 and 4.5. Through one, on a busy machine, 6.5 against 6.7. That is not worth a second way to write an event |
