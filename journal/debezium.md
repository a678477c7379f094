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

## What a log cannot show

MySQL's log has XA transactions that were rolled back, lacks what foreign keys changed, and may date a change by its statement. Several logs have only
seconds. No record shows any of that, and each gave false violations ([N5101](bugs/N5101-mysql-log-leaves-things-out.md), [N4180](bugs/N4180-whole-second-hides-later-failures.md)).

| Option | Why, or why not |
|---|---|
| Say so in the manual | The command would still start, and blame a kept rule |
| Ask the database for its foreign keys and settings | It needs a driver and credentials for each, and cannot see a future XA transaction. A file has no database |
| Make all such failures suspects | MySQL would never give a violation |
| Guess precision from the times | It was tried twice. No number of precise times shows that the next is one |
| **Refuse, until the operator states each fact** | Chosen. What is asked for depends only on the connector's kind and on whether it has GTIDs |

There is one option, `--assume`, with a word for each fact, and the refusal gives the words to add. One word for all would be pasted unread, and MySQL 8 with GTIDs needs fewer than MariaDB.
A refusal comes before the record's offset is passed, so it loses nothing. Records that are only searched, for IDs or for another connector's progress, are not refused.

## A column that is not in the row

Postgres 15 does not publish a generated column. It is in neither the row nor the schema, so the record is the same as that of a table which has no such column, before
or after a migration ([N5453](bugs/N5453-unsent-columns-read-as-absent.md)). No reader can doubt the one and trust the other.

| Option | Why, or why not |
|---|---|
| Absent, as before | It gives false violations |
| Refuse Postgres until the operator says that no column is generated | Every user needs a new option, though few events declare such a column |
| Remember the columns that a table has had | It knows a dropped column until the next restart, and never one that is yet to be added |
| Have the heartbeat's query list the generated columns | Exact, and not built. Each change would wait for a later heartbeat, every heartbeats' table would need a new column, and a file may have no heartbeats |
| **Unknown, unless the operator gives `--assume all-columns`** | Chosen. Only an event that declares a column which its row lacks is a gap. A NULL is sent as null, and is still absent |

The command does not know which fields are declared. So it marks each row with `"@partial"`, and the reader takes an optional member that such an object lacks for unknown.
A required one is an error as before, which names a misspelt column. A node of 0.3.0 ignores the mark.

## Telling a change from a repeat

A place in the log is not unique ([N5102](bugs/N5102-equal-changes-pass-for-repeats.md)).

| Option | Why, or why not |
|---|---|
| Count equal changes as they come | A repeat that directly follows its original, as in any quiet table, looks the same |
| Doubt every equal change | Each restart of a connector would be a gap. It is kept for the places that can be shared, where there are no numbers |
| Trust the number in the transaction | The connector counts, and not the database. Debezium 3.7 restores its counters after a restart within a transaction, but it also counts tombstones, and nothing says that other releases do alike. A repeat with another number would count twice |
| **The number, checked against the place and rows** | Chosen. Both new is a change, and both known is a repeat. One without the other is a gap |

So equal changes in one compressed transaction are a gap, though their numbers differ. The number is the table's own, and not `total_order`, which changes with the list of captured tables.

## Test

`DebeziumTest` runs Postgres, Debezium 3.7 in Kafka Connect, a broker, three nodes and both commands. It crashes the database, and kills the connector, a node, both commands and the broker, between holds and their captures.
The topic of verdicts must have exactly the four planted violations. The connector sends its changes again, to a command that has restarted meanwhile.

The recipes were also run under load, with Postgres 15 and MySQL 8.4 on four busy cores. Each run had 72,024 changes in transactions of 3,000, and 24 planted violations.
The connector saved its offsets every 0.5 s and was killed while it wrote. The command was killed at every other time, and a node once.

| Run | Kills | Repeats | Result |
|---|---|---|---|
| Postgres, by `COPY` | 12 | 4,757 | The 24 violations, and nothing else |
| MySQL, first | Not kept | Not kept | The connector took a new snapshot, and the command logged the gap. The last round never got its verdict, and the others' were not kept |
| MySQL, again to find out why | 9 | 2,050 | The 24 violations, and nothing else |
| MySQL, compressed | 9 | 2,795 | The same |
| MySQL, with its offsets emptied on purpose | 9 | Not counted | Gaps, 425 suspects, 8 true violations and no false one |

Why the first connector took a snapshot is not known. A guess is that the kill came while Kafka Connect was rewriting its file of offsets, which the last run imitates.
