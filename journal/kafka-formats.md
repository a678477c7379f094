# Avro, Protobuf, repeats, and verdicts to a topic

## The problem

A model that tried the product with a real Kafka could read few of its topics. Avro and Protobuf were gaps, and so was JSON whose type was its topic or a header. A connector's repeats counted twice. Verdicts could not go back to Kafka.

## Where a record is decoded

| Option | Why, or why not |
|---|---|
| On the nodes, straight to fields | It saves a pass. But every node would need the registry's address, password and libraries, and a registry's outage would hold up a node's threads |
| **In the command, to JSON** | Chosen. Names, conditions, times and gaps keep one meaning in every format. Plain JSON is still passed on unparsed |

A record's topic, key and headers become members in the same pass. Only `--metadata`, or an option that names one, turns that on: the command has `emit` credentials, and cannot read the rules to see whether they need it.

Avro is walked over its library's binary decoder. The library's JSON wraps each optional value in its type's name, and its generic reader allocates whatever length a damaged record claims.
Protobuf's schemas are fetched with `format=serialized`, as descriptors. Parsing their text would have needed Square's Wire, and with it Kotlin's library. That was [added later](bugs/N5154-protobuf-schemas-as-text.md), for registries that give only text.

## What a registry's answer means

| Answer | Then | Why |
|---|---|---|
| None, 5xx, 408 or 429 | The partition waits | Its promise stands still, so rules wait too |
| 404 with the code 40403 | The record is a gap, and the schema is asked for again after 5 s | Any record that starts with a zero byte could otherwise stop its partition |
| Anything else, or a schema that cannot be used | The command exits with 2 | A wrong URL or password must not turn a whole topic into gaps |

The polling thread never waits for the registry, since it must stay in its group. It seeks back and pauses that partition.

## Repeats

| Option | Why, or why not |
|---|---|
| The lanes keep the IDs | It is exact through compaction, but each ID would be logged, and kept in each lane's head |
| The command keeps them in memory | A crash of a host often restarts the connector and the command together, which is just when repeats come |
| **The same, and it reads the window again when it opens a partition** | Chosen. A repeat is then a function of the partition alone, and nothing is stored |

The window counts offsets and not time, so that its memory is bounded: about 100 bytes an ID, by their objects' sizes. What lies [before it](repeats.md) is doubt.

## Verdicts to a topic

This is a command and not a destination, so that nodes need neither Kafka's client nor its credentials. The cursor is the note on a consumer group's offset, written after the verdicts are acknowledged. Transactions would remove repeats,
but readers would need `read_committed`, and a verdict's ID already makes a repeat harmless. A withdrawal with a key of its own could land in another partition and be read before its violation, so it has the violation's.

## Not tested

No real registry was run. The tests' registry is a stand-in for Confluent's HTTP API, and their values come from Avro's and Protobuf's own writers, behind a prefix that the tests write.

## Speed of the feed

These are single runs, with a producer, one broker, the command and three nodes all on two cores of a busy machine. The topic had
4 partitions, 20 sources and records of about 80 bytes, under the rule above.

| | |
|---|---|
| 50,000 records a second for 20 s | All 500 violations, 1.5 s after their deadlines at the median and 1.8 s at p99 |
| A backlog of 2 million records | Accepted in 17 s. The command took 2.5 s of CPU for each million, and the nodes, which decode them, 11 s |
| The command's memory | 200 MB |

The formats were each run once, on five cores that other work shared: 400,000 records in 10 s, in 4 partitions, to four nodes. Each gave exactly its 400 violations. The CPU includes the JVM's warming up.

| Records | The command's CPU | Its memory |
|---|---|---|
| JSON | 7 s | 230 MB |
| JSON with `--id-column`, and 1% repeats | 8 s | 370 MB |
| Avro | 9 s | 260 MB |
| Protobuf, while a node was killed | 12 s | 340 MB |
| Debezium's envelopes, as JSON without schemas, and 1% repeats | 10 s | 570 MB |

`kafka-alerts` wrote 300,000 stored verdicts in 5 s, while a node was killed.

Kafka's client, Avro and Protobuf add 20 MB to an installation, in `lib/kafka` and `lib/protobuf`, which nodes do not load.
