# Less doubt on an ordinary day

Two things were to be added with no new way into a lane, and no new analysis of doubt. The first is in `docs/inconclusive.md`. The second, `rules load`, [was taken out](#why-loading-was-taken-out) before any release had it.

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

## Why loading was taken out

The first model that tested it found four ways to a false violation in half an hour, all in plain use with a whole and true list.

| Case | Cause |
|---|---|
| The rule saw a key's second event before the load, and not its first | The instance that it made of half a history is in no list. It is left alive, and its doubt is dismissed |
| The `load` line is added to a running rule, as the command advises | The command dismisses the past of every version, and the old text was not loaded |
| An instance ends within the 0.9 s that the export is allowed | It is not listed, so it races with nothing |
| A value that only a load gives, such as an account's limit, and then an edit, a resumption or a backtest | The new past leaves out loaded events, so the value is certain to be absent |

With a stated delay, or when it was run again from another container, it also exited with 0 and left only suspects.

My claim above, that each failure leaves doubt and no false violation, was about the command's failures. The fault is in its success. A dismissal says that a gap held no event, and that is false of a past which was just
loaded. What a whole list says is "at this instant there is no other instance", and the engine has no such input. It would need a notice that ends all of a version's instances and doubts at one time, with an error bound that races with every
key's events. That is a feature of the engine, with a level of its own.

| Option | Why not |
|---|---|
| Keep only `--partial`, which dismisses nothing | It leaves the last case, and every loaded rule in doubt |
| Mend each case | The first and third need that notice |
| **Take it out** | Chosen. [The patch](loading-instances/rules-load.patch) puts it back, with its tests and its page |
