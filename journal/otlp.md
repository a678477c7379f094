# OTLP

## The problem

Many services already send logs and spans through OpenTelemetry, and its exporters got 404. But such a feed is incomplete by design: SDKs sample, drop records when a queue is full, and lose what they hold when they die. Taken as complete, it would make each lost capture a false violation.

## A receiver of its own

Routes on the nodes would need no further process. But exporters take one address, so a node's loss would need a load balancer. Retries would reach other nodes, which could not recognize them, and every node would load Protobuf.
The command relays like a Kafka partition, so positions, promises and gaps are those that exist already.

## Saying that anything may be missing

| Option | Why, or why not |
|---|---|
| A gap with each batch | Five gaps a second, and each is a verdict for each rule |
| A source that never promises | One open gap. But rules first stall for the source wait, `status` shows a fault, and every suspect is kept for the source's return |
| **A gap that reaches 10 minutes ahead, and is renewed** | Chosen. It has the new cause `sampled`. The engine already knows which failures a gap cannot avert |

A shard that has lost both copies starts with no record of that gap, and would have taken the feed for complete until the next one. So every batch repeats it, a lane's primary logs it once, and tells such a shard.

Dismissing all gaps at first turned every such suspect into a violation, and left the feed undoubted for the rest of the 10 minutes. Now none is kept for release, and the next batch logs the gap again (`SampledFeedTest`).

At first a record could be of any declared type, as in Kafka. But an SDK sends every span, and one that is named like an emitter's event would have counted twice. Only the listed types count. Any other that is declared is a gap, since ignoring it gave false violations.

## Repeats

A gap allows for missing events, and not for extra ones. An exporter that gets no answer sends its request again, and one charge would then break `at most once`, the very kind of rule that stays conclusive here.
So the receiver remembers [an ID](repeats.md) for each record. The cluster keeps only the latest time that it has relayed, in the same write as the records. A successor passes over anything that is no later, which the gap covers. That can lose a true violation around a restart, and cannot make a false one.

That left a retry at a second receiver, and those losses. All receivers share a lane, so it can compare their hashes:

| Where the lane keeps them | Why, or why not |
|---|---|
| In its stored state, with the sources' last times | Drafted first. It has room for 25,000, which one slow type keeps from expiring, and each costs a note in the log |
| In a new note that both copies apply | Exact through a failover too, but a new stored format, and 8 more bytes of log for each record |
| **In the primary's memory, with the time up to which it has forgotten each receiver's** | Chosen. Bookmarks already have those times. The receiver's memory covers a failover, and the lane's covers the receiver's restart |

## Numbers

A numbered sender is a relayed log whose position is its next number. So any receiver can take any request, and a retry is refused by the position.

`service.instance.id` would have saved an attribute. But it often outlives a process, whose successor's records would pass for repeats. If a name is used again all the same, a record that is later than any so far shows that, and is a gap.

**What failed.** At first each sender's log had a lane by its name. The test's first events were then late: the receiver held only its own lane back, and the sender's had moved on. All OTLP sources now share one lane, which bounds their rate.

## Waiting for missing numbers

Two threads can swap between taking a number and queueing the record, and a Collector sends batches side by side.

| At a hole | Why, or why not |
|---|---|
| Make a gap at once | The first design. It discarded records that came milliseconds later |
| Hold the request until the hole is filled | An SDK sends one request at a time, so the missing record waits behind it |
| Answer, and keep the later records in memory | A 200 would not survive the receiver's death |
| **Relay the later records, and hold the sender's promise at the hole** | Chosen. The missing ones go through the receiver's own log, placed by their times, with a bound of at least 1 ns so that equal times race |

Only one receiver knows which numbers it awaits. The bookmark says that there are some, so any other makes them a gap.

## Speed of the receiver

Ten logger providers of the Java SDK sent 20,000 records a second in all, for 15 s. These are single runs, on five cores that the senders, four nodes and other work shared. Each gave exactly its 300 violations.

| Records | The receiver's CPU | Its memory |
|---|---|---|
| Without numbers | 8 s | 300 MB |
| Numbered, while a node was killed | 10 s | 260 MB |
