# A frame's arrival as its reading of the clock

## The problem

An event's late bound needs a reading of the cluster's clock that was asked for after it, since the host's clock may have stopped ([cluster time](cluster-time.md)). So each frame had a question
and an answer before it: four reads and two writes a second for each source. On loopback a write costs a node 11 µs, and a read 6 with its share of epoll. At 50 events a second
for each source, that was 920 ns an event, a third of what the whole server may take.

## Options

| Option | |
|---|---|
| Send each frame's events with the next frame, confirmed by the answer between them | Adds 500 ms to every alert |
| The lane sends the time unasked | Gives only the early bound. The late one needs a question that follows the event |
| The lane widens the bounds of a frame that comes late | A busy lane would make wide bounds, those make races, and races make it busier. It would also have to rewrite blocks |
| The lane takes any frame that is under 20 ms late, since shorter stops are assumed not to happen | A clock that is slewed would then be up to 20 ms beyond its bounds. A round trip shows that, and one way does not |
| **The frame states when it must arrive, and its bounds are those that such an arrival proves** | Chosen |

A frame's arrival is the upper half of a reading: the moment that it was sent, and a cluster time that is surely later. That half is all that a late bound uses. A frame that is early shows a clock that ran fast,
as the reading did.

**A refusal costs what the old way did.** `SendAgain` carries the reading, so the frame has been the question, and the second one leaves as soon as it would have. So I thought that it needed no
pause after a refusal. That holds for CPU and not for bytes: on a link throttled to 2 Mbit/s a source sends every record twice. It now asks first
while its last timed frame was over 20 ms slower than usual. In one pair of fault checks with such a link, alert p99 had been 4.2 and 5.2 s, against 2.9 and 3.2 on lanes that were not crowded. But another run of the latter had 5.2 and 3.4,
so what this change gains there is not known.

**What had put this off** was that bounds in the spool are final, so a frame that is refused or lost would need a correction that outlives its process. Now the spool never has a bound that is not proved. A tentative
record keeps its moment where its late bound and lift would be, and whoever sends it again, an adopter too, needs a reading first.

**It costs precision.** The late bound has 1.5 ms of slack, and the early one up to 2.5 s of drift, so they are 2 and 3 ms wider. So only sources of a crowded lane do it, and only for frames of up to 32 KiB of the
spool. The benchmark's 100 busy sources, with half of its events, still ask.

## The slack follows the jitter

On loopback 1.5 ms is plenty. On [six machines](six-machines-carry-it.md) with tunnelled networks, counters showed otherwise. A refusal costs the frame again and its TCP acknowledgement, just when the machine is short of time for packets.

| A node, in one run | Tentative frames with records, a second | Refused | Of those, late by under 0.5 ms | 1.5 ms | 3.5 ms | 8.5 ms |
|---|---|---|---|---|---|---|
| Calm | 11,100 | 12% | 32% | 63% | 83% | 92% |
| Cold | 11,300 | 28% | 18% | 45% | 74% | 95% |
| With three lanes | 16,700 | 50% | 22% | 54% | 84% | 98% |

A fixed 5 ms would widen every bound on a good network too. So a source takes one and a half times the slowest of its recent readings, between 1.5 and 5 ms, and forgets half of that in 15 s. Each refusal is such a reading.
One that is slower than 5 ms met a queue, and is ignored. The lane checks each arrival against what the frame states, so no slack can make a bound wrong.

## Acknowledgements

They had been once a second because that is how a source noticed a paused node. One with a [standby connection](standby-connections.md) is told, so it now asks every 2.5 s, to read the clock. I began with 1.5 s, since a promise
may rest on a reading only that long. But writes that are rarer are also colder, 18 µs each, and were still 260 ns an event. A promise from an older reading now goes in a tentative frame, whose arrival shows a clock that has run ahead.
Each further second would add 1.25 ms to the early bound, and the next would save 45 ns.

This kernel's default congestion control is BBR. With Reno a write took 9.0 and 10.0 µs against 11.0 and 10.7, which is no reason to overrule an operator.

An acknowledgement that waited for its commit was written when the socket had left the cache, hundreds in a row, just when the feed had work. The lane now answers at once with what is committed of the source's earlier frames.

## Tests

`ErrorBoundTest` runs its random faults on a crowded lane too, and 3,000 seeds passed. The simulator has crowded lanes too, and 240 such seeds passed. With the lane's check taken out, 2 of 25 seeds with suspended
sources failed, one with a false violation.

The fault check reaches this code only with enough sources. With `--sources 1600` and TLS, a run through ten kinds of fault raised no false alert and lost no event. It found [N1021](bugs/N1021-stated-error-on-a-slow-link.md),
and one post of 262 with a tag from the future got a 422 with no `accepted` ([N1206](bugs/N1206-answer-without-a-count.md)). Without a flush, a source's count of accepted events trails by up to 3 s, and that check's waits to accept show it.
