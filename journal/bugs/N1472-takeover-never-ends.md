# N1472: `kafka` never finished taking over partitions with full windows of IDs

State: fixed. It was in no release.

**Found by** a model that had not written the code. It sent Avro, Protobuf and JSON with repeats through a real broker, while nodes and commands were killed. Twice, on too few cores, partitions stood still for over 30 s
and became gaps. That is lawful, and was first put down to the cores. But one command had logged "no node answers" while two nodes did.

**Cause.** A command that takes a partition over decodes its last 100,000 records, to know their IDs. It did that on virtual threads, which are not preempted. Its calls for the cluster's time use those too, and got no turn for 5 s.
So it took itself to be cut off, left its group, joined again and started afresh, while the abandoned readings ran on. `--debezium` has that window by default.

**Fix.** Each polled batch is decoded on a pool of one platform thread for each core. A reading ends when its partition is given up. The two were measured only together.

Taking over 16 partitions of 100,000 envelopes each, with one core for the command:

| | Ready after | Left its group |
|---|---|---|
| Before, one run | Not within 90 s | 7 times |
| After, two runs | 32 and 29 s | Never |

| Not built | Why |
|---|---|
| A platform thread for each partition | The thread that relays the other partitions would get one share in hundreds |
| Whole readings on the pool | One that waits for a broker would keep the others out |

**Left.** Rereading costs about 15 s of CPU for each million records, and rules wait meanwhile. Beyond the source wait that is a gap. Reading only each record's ID would be cheaper.

**Tests.** `RecentIdsTest`.
