# Frontiers and admission at the lane

## The problem

Shards may judge a rule only up to a time for which every source of its event types has promised. A lane must turn
tens of thousands of promises into something small enough to log in every entry, survive failover without false gaps,
and refuse work under overload without refusing the very events that would end the overload.

## Decisions

**Promises are not logged.** 40,000 sources promise 160,000 times a second, and most frames hold little else. A new
primary needs only a lower bound on each promise, and the logged frontier of the source's types is one. So an idle
source costs no log bytes. The price: after a failover a silent source's gap may start up to 300 ms earlier than it had to.
I had taken that for the worst case. The fault check found 5 s, since the frontier stands still after an outage, and it
was for a promise that HTTP had answered with 200. Posted promises are now logged; those in frames still are not.

**One common frontier, with exceptions.** The true frontier differs for every type, since each has its own slowest
source. Shards would then make a pass for each distinct value. Sources within 550 ms of the clock share one value, and only
an overdue source holds back its own types.

**Every reply waits for a commit**, even one to a frame with no events. Answering those at once looked like a free
saving. But a deposed primary that emitters can still reach would then look alive for ever, its sources would never
find the new one, and the new one would open gaps for them: a gap made by the cluster's own fault.

**Silence has its own clock**, which runs only between commits less than a second apart. A paused node, a stalled disk
and a whole-cluster outage all stop it, with no special case for any.

**Admission is by event time.** Under pressure the lane takes everything up to a horizon and nothing after it, from
any source. A refused frame still tells the lane something: the source's next event is no earlier than the first one
refused, which counts as a promise. So held-back sources move the frontier to the horizon, and there is no deadlock.
Admission by bytes for each source was rejected on paper, since it refuses the source that everyone waits for as readily
as any other.

`BackpressureTest` holds a busy source and eleven quiet ones at the same 100 ms of event time, and moves them while they
are held. With 6,000 sources at twice 750,000 events a second for 50 s on 8 shared cores, no acknowledgement waited over
4.9 s, nothing was dropped, and p99 was back under 1 s within 10 s. Events posted without times are the exception to this
fairness: their time is always now, so they wait until the pressure ends.

**A change of rules takes two rounds.** One round of markers fixes the time. But "has the cluster accepted this type
before?" cannot be answered at the marker: an event stamped just before it may arrive just after, the new rule would
miss it, and "a capture needs an earlier hold" would raise a false alert. So lanes answer in a second round, once their
frontiers have passed the change. It adds about 300 ms to `rules apply`.

## Wrong guesses

- The first version capped the frontier at the admission horizon, to keep sources in step while they caught up. After
  an outage the frontier then gained 5 s for each round trip to the shards, about ten times real time: a cluster stopped
  for a day would have accepted nothing for hours. The simulator's 24-hour deadline test found it. Now only a source that
  really has held-back events holds the frontier, so empty stretches are jumped, and a new term lets in 8 MiB before it
  looks at the shards at all.
- We assumed that no frame arrives once a term has ended and its listener is gone. Frames already in flight do
  (seeds 302 and 1601 of that day), and one appended to a log that had resigned.
- A lane let an emitter wait for a cluster whose clock had come back behind, but refused one with its own times, taking
  those for unchecked. The emitter has checked them too. Two seeds in 1,500 showed the needless gap, once the simulator had
  such sources. Only a post is now refused at once.
- Having the lane log a gap again for a rule that starts later looked simple. It is unsound, because a gap that opens
  30 s after a source fell silent is placed 30 s in the past, before a rule that did not exist then. The engine keeps
  a ledger of notices instead.

## Left as it is

A lane with no source writes a frontier every 400 ms, to keep an idle cluster cheap. At 250 ms, one such lane beside busy
ones raised the median alert from 460 ms to 600 ms. A new lane now gets [sources that move](moving-sources.md).
