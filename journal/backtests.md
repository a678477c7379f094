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

## Mistakes

- The first version stopped as soon as one lane reached the end of its files, with the others unread. Every test of a backtest failed.
- After a hole in one lane, the others had read ahead and dropped the files that they needed to start again. The first test of a hole damaged all lanes alike, and passed. It now also damages each alone.
- A gap for sampled events is logged with an end in the future, so a backtest that started after its notice would have missed it. Found by reading. A lane's head now has such gaps.
