# Debezium's changes, and other wrapped events

## The problem

With a real Debezium, an envelope needed four options, a delete was a gap for its whole type, a `numeric` was Base64, and a restart of the connector counted changes twice. Files of envelopes, and CloudTrail's, were refused with wrong advice.

## Decisions

| Question | Chosen | Instead of |
|---|---|---|
| A change's type | Its table. An event's `if` picks the operation | `holds.insert` and so on, with which "any change" needs three events |
| Its time | The database's, from `source` | The envelope's `ts_ms`, which is the connector's, and is wrong by as long as that was down |
| A delete's fields | `row` is `after`, or else `before` | Two spellings of each key |
| A row of a snapshot | A type of its own, and a gap | An insert. Every old row would start a deadline. And a connector takes a new snapshot when it has lost its place, and so has missed changes |
| Repeats | Dropped by default | An ID column, which Debezium does not have |
| The order in a partition | The connector's | None. Two quick changes of one row would race |

A change's identity is all of `source` but the members that describe the connector, with its operation, key and rows. Listing the members that make a position would need a list for each database, and one that was missed would drop real changes.
The position alone is not enough either: an update of a primary key is a delete and an insert at one position.

Wrapped events in a file go through a filter that writes them as lines (`Unwrapper`). It runs on one thread, with a general parser. In one run on a busy machine, `check` took 6.3 s for a million wrapped events, of 148 MB, and 1.9 s for the same as lines. Teaching the parallel scanner about envelopes would be faster, and would put rare cases in its hottest loop.
The format is not guessed, since an event may well have one member or an `op`. The error names the option.

## Changes that a connector missed

A connector that loses its slot goes on from the present. A snapshot's rows show that, but a table may be empty, and the recipe took no snapshot.

| Sign | Why, or why not |
|---|---|
| A counter in the heartbeat's row | The connector itself counts, so no number is skipped while it is down |
| No last commit in `source.sequence` | An ordinary kill before the first saved offsets should look the same |
| Relaying the heartbeats' topic like any other | Exact, but commands with other `--types` would share its one source |
| **A snapshot of the heartbeats' table alone** | Chosen. It is one row, and never empty |

The command may be down when that row is written. So each topic's first partition notes, with its committed offset, how far it has promised, and a command that starts reads the heartbeats from there. Without a note it reads the last hour.

## Test

`DebeziumTest` runs Postgres, Debezium 3.7 in Kafka Connect, a broker, three nodes and both commands. It crashes the database, and kills the connector, a node, both commands and the broker, between holds and their captures.
The topic of verdicts must have exactly the four planted violations. The connector sends its changes again, to a command that has restarted meanwhile.
