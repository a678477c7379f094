# Backtests

A new rule could not be tried on past traffic. No command read events back, and `check` on a day's export gave false violations, since it took the file's start for the start of time.
[The manual](../docs/backtests.md) says what was built.

## Where events are kept

The options were weighed by reading the code. Only the last was built.

| Option | For | Against |
|---|---|---|
| Trim the lanes' logs later | No second write | Repair, audits and drains cover all that lies above the trim point, so a lost node would mean copying days of events. A lane also keeps every source that its log names in its head, which a failover must sync |
| Keep the log's files after the trim | No second write, no repair | An entry means nothing without the head before it, and only the newest head is stored. A file may also end with entries that were never committed |
| Each copy writes what it applies to files of its own, each starting with a head | No protocol changes. A file can be read or deleted alone | Lanes write twice as much |

So keeping is off until an operator asks. The files are written on the lane's thread, with no copy of the entry, and at most four small syncs a second while it is quiet.
When 1/256 of the node's memory waits for the disk, or 8 MiB if that is more, the writer leaves out 5 s. The other copy then usually has them.

## Playing them

Nodes only serve bytes. The command replays the lane's state, and uses the feed's router, an inbox and an engine. So a wasteful rule costs the cluster nothing.

- **The start** is a change from no rules to these, so its gap is the one that any new rule has. The gaps that were open come from the file's head. `check --since` makes the same program.
- **A hole** could have been a gap inside one run. But the missing entries may have opened or ended other gaps, or held late events. Starting again needs no new reasoning, and costs a second starting gap.
- **No rule passes the slowest event type** until all is read. A lane places a late drop by the frontiers of the rules in force, so for another rule it could fall behind the cut.
- **Posted events are kept only as declared.** A rule about a new type would have seen none of them, and failed on every key. Hence the refusal, and `--emitted`.

## Figures

These are single runs of `bench` with its five rules. Three nodes, the load and the command shared three cores of a busy machine.

| 100,000 events a second for 25 s | Alerts' p50 | p99 | Server CPU for a million |
|---|---|---|---|
| A new cluster that keeps nothing | 509 ms | 673 ms | 13.8 s |
| A new cluster that keeps events | 515 ms | 1,294 ms | 16.3 s |
| The same again, now warm, beside backtests at the lowest priority | 515 ms | 630 ms | 8.9 s |
| And again, with a node killed | 488 ms | 888 ms | |

So whether keeping costs p99 is not settled: the one cold pair says that it does, and the warm run shows no sign of it. Each copy takes about 40 bytes an event.

| Command | Events | Time | Result |
|---|---|---|---|
| `rules backtest --fresh` | 2.5 million | 8.4 s | 2,249 violations, as many as were stored |
| Without `--fresh` | 2.5 million | 9.3 s | 129 violations, all stored, and 2,125 inconclusive. The run was shorter than these rules' starting gap |
| `events` | 2.5 million | 4.0 s | |
| `--fresh`, after the node was killed | 7.5 million | | Exactly the 6,936 stored violations |
| `--fresh`, after an overload that dropped 2.8 million, beside a browser test | 11.2 million | 51 s | Exactly the 1,162 stored violations |

One engine does all the work, so a day at this rate would take hours. The next step is an engine for each range, as `check` has.

## Not built: reading a Kafka topic

An export for `check` would be short to write. But `check` takes times as exact and stops at a bad record, where a relay gives them 50 ms and makes a gap, so the two would differ. Records that `kafka` relays are kept like any others.

## Mistakes

- The first version stopped as soon as one lane reached the end of its files, with the others unread. Every test of a backtest failed.
- After a hole in one lane, the others had read ahead and dropped the files that they needed to start again. The first test of a hole damaged all lanes alike, and passed. It now also damages each alone.
- A gap for sampled events is logged with an end in the future, so a backtest that started after its notice would have missed it. Found by reading. A lane's head now has such gaps.

## Against a cluster that lost a node

`ExamplesOnAClusterTest` compared the cluster with `check`, but random events never broke 5 of its 58 rules, so those agreed on nothing. A burst now breaks them too, and a backtest with `--fresh` gives the same 3,182 verdicts.

A backtest that starts a second into that trace gave one violation that the cluster had not: an earlier event had brought the failure forward. From 3 s after that start, 35 of the 54 rules that had violations gave them all.
The other 19 still gave suspects or missed some. Their 12 keys are busy throughout.

On a trace of 79,606 events whose instances end, with a kill, a timeout and a window over a look-up gave exactly the 1,389 stored violations from twice their lifetime on.
