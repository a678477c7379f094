# Less doubt on an ordinary day

Two things were to be added with no new way into a lane, and no new analysis of doubt. `docs/loading.md` and `docs/inconclusive.md` say how they are used.

## A time of death

The lane logs what lies before the death as a gap of its own, and then ends the silence as if the source had returned. Those are the notices of a source that comes back with drops, so the engine
needed nothing. Ending the silence itself at the earlier time would have been one notice fewer, but a gap that many sources share cannot end so, and no lane had ever written that.
A time from before the source's last promise is refused, which catches a wrong zone in one direction. A time in the future catches the other.

## Loading instances

A list is true of one instant. An order that ships between the export and the load would wait for ever, and be a false violation. That decided more than the format did.

| Option | Why, or why not |
|---|---|
| Send the starting events again | Deadlines would count from now, and other rules would count them twice |
| Write rows into the shards | Verdicts would no longer follow from the lanes' logs, and rings hold rows in the order of their entry |
| Run a loading text first, and then edit it into the real one | The new text starts empty, so it has a past again, or with `--fresh` blames the loaded keys |
| A second rule for the loaded instances | It finds their violations, but the first rule's past stays a gap |
| Load only keys that have had no event since the rule began | No wait, but the busiest accounts would be left out |
| **An event that the rule names, from a bridge that holds the rule at the instant** | Chosen |

The compiler writes the lines out (`LoadLines`), so the engine, versions, rule tests and backtests see an ordinary machine. The user declares the event, since edits and teams go by the text of
declarations. The command holds the rule, and only then runs the export. It reads everything before it sends anything, and dismisses the past last, so each failure leaves doubt and no false violation.

A gap that could hide a load could hide any state with any deadline, for ever. So sources that may have any type are not taken to have these, and nor is the past.

**What it costs.** I had hoped that the line alone would change no verdict. But the time of entry must be a variable, and with any variable the engine no longer sees that a hidden start could only have
made a failure earlier. After a gap of 10 s, a rule that waits 30 s gave suspects for the instances of the next 30 s too, as it does with `show`.

## Timed

Three nodes with 2 GiB each shared three busy cores with the command. Each figure is of one run.

| Case | Result |
|---|---|
| 1,000 instances | The command took 2.0 s |
| 1,000,000 | 4.1 s, and all 1,000 overdue ones were listed as violations 7 s later. This found [N6500](bugs/N6500-new-map-blocks-the-sorting-room.md) |
| 2,500,000 | 8.9 s, but they were a `crowded` gap. They all have one instant, and an error bound, so their races do not fit in memory |
| An export of 45 s, with a source wait of 30 s | No gap |
| The command is killed, and run again 40 s later | One `silent` gap, which the second run ends |
| A time of death, with 100 suspects and with 100,000 | All were listed as violations after 1.1 s and 12 s, which includes the commands that list them |
