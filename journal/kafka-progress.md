# How far a Kafka partition is complete

## The problem

A deadline can be judged only when no earlier event is to come. An emitter says so itself. A partition's producers say nothing, so the command spoke for them: having read to the end, it promised all but the last second.
A connector that was down for 10 s then gave 20 false violations in 20 ([W17](bugs/W17-idle-partition-promises.md)).

## Options

The last two were built first, and [heartbeats](#heartbeats) later.

| Option | Why not |
|---|---|
| Detect more faults | [V9](bugs/V9-kafka-promises-too-much.md) did that twelve times. No broker can tell a producer that is down from an idle one |
| A default of 2 minutes, Kafka's `delivery.timeout.ms` | Alerts would be two minutes late with no word of why, and a connector can be down for longer |
| Follow each named producer | It needs the list of producers, and a way to retire one. Records are decoded on the nodes, so the lane would have to keep a promise for each. |
| Heartbeats in a topic of their own | Kafka orders nothing across partitions, so a heartbeat can overtake a record that is being retried |
| **The operator states the delay** | Chosen. It fits any topic |
| **Follow the times in each partition's records** | Chosen, as `--progress records`, for partitions with one writer |

The second cost little, because a backlog already promised by its last records. It only takes away the promise from the partition's end. A stopped writer is then a source whose promise stands still: rules wait, and after the source wait it is a gap.

## What had to differ from a backlog

A backlog's record with no time of its own promises its Kafka timestamp. A connector that catches up stamps old events with the present, so one unreadable or untimed record would have promised past all that it still held. When records
are followed, only a `time` member counts, and not one that is over 1 s after the record was written. For the same reason an unreadable record is a gap from the last promise, and the records from before a first start are a gap with no beginning.

## Cost

A promise comes from the earliest of a batch's last 64 records, so that one wrong clock cannot make it. So alerts wait for up to two heartbeats.

## Heartbeats

Following the records needs a heartbeat in every partition. Debezium writes a topic for each table, so it could do that only with all tables routed to one partition. `--heartbeats` reads them from a topic of their own after all.
Before each look at the partitions' ends, the command notes how far every producer has got, and the look promises no more. The producers are listed, since a command that learned them would forget a dead one at its restart.

A heartbeat can overtake a record. These ways to allow for that were weighed, and only the last was built:

| A heartbeat counts | Fails when |
|---|---|
| Less the delay | A connector catches up. It covers minutes in a second, so 50 ms of overtaking is many seconds of its time |
| Once the delay has passed since it arrived | The producer died just after it, with the record unsent |
| **Once heartbeats have followed it for the delay, with no break and no step back in time** | A running producer holds one partition's record for longer than the operator said |

Debezium's own heartbeats carry the connector's clock, which runs on while it is behind. They have no envelope, so they do not count, and the command says so.
With several producers, a backlog's records promise nothing, since they say nothing of the others.

## Waits in detail

Faults that the brokers show get more time. After a partition has been unavailable, producers get as long again, up to 5 s, to send what they were holding.
If its leader was lost and another took over, alerts wait 35 s longer for the next five and a half minutes. A producer waits 30 s for a host that has vanished, and an idle one may take 5 minutes to learn of it. A command that takes the partition over in that time starts the wait again, as does one that finds a new leader when it starts.

A heartbeat counts once others have followed it for `--max-delay` without a break, so one that overtook a record just before its producer died never counts.

Ten times a second the command asks where each partition ends. With a stated delay, once it has read that far it has every record from before that moment less the delay.

| The record | Then |
|---|---|
| Has a wrong key, time or tag | A gap for its type, over the delay before its time, or else its timestamp. Unless the records around it show that timestamps are right, also from the last promise until now |
| Is not one JSON object, has no type, or is over 2 MiB or too large for the nodes' memory | The same, for all the partition's types |
| Is over 1 s ahead of the cluster | A gap between its source's records around it, or from the last promise until now. If that is over 1 s, for its whole type |
