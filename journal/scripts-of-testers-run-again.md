# Three testers' scripts, run again

The testers of 0.4.0, which are models, left scripts that assert the right behaviour on real processes. Each has a control without its trigger.
Those of three testers were run at e1f756ab, once each and one at a time, on three cores that other tests shared.

| The tester had | Cases | Passed | Controls that passed |
|---|---|---|---|
| Log files | 13 | 13 | 13 |
| A ride-hailing back end | 16 | 12 | 16 |
| Senders and receivers | 25 | 24 | 24 |

| Failed | Cause | At 35c6abf4 |
|---|---|---|
| The manual's request for the rest of a group of endings | [N8616](bugs/N8616-the-console-and-inspect-mislead.md) | Passes |
| `inspect` with an old text, an overflow, and `--all` with a key: three cases | The same | They pass |
| 300 resolved alerts go on firing in Alertmanager, and its control | The script's. Since [N7604](bugs/N7604-alertmanager-misses-endings.md) a resolved alert fires until it has surely paged, which another script demands. This one's mock has no status page, so that takes 5 minutes, and it waits 27 s | A copy whose mock states a `group_interval` of 1 s passes, with the same assertion. Nobody else has read that change |

At 35c6abf4 the first scripts of N8605 to N8608, N8611 to N8615 and N8617 passed too, without their controls. So did four of the older ones that bear on the log agent and on endings.

## The rides' and the senders' scripts, once more

They ran at 118eb36e, once each and two at a time, on four cores that builds shared.

| The tester had | Cases | Passed | Controls that passed |
|---|---|---|---|
| A ride-hailing back end | 16 | 16 | 16 |
| Senders and receivers | 25 | 24 | 24 |

The one that failed, with its control, is again that of the 300 resolved alerts. Another model tested the cause that is given above in a second way. With the script's own mock and assertion, and a wait of 330 s in place of 12, both pass.

At 42d41d1f, after more fixes of the log agent, posts and receivers, the 41 cases ran again without their controls. All passed but that one.

## The scripts of logs, patterns and tools

They ran once each and one at a time, on four cores that builds and tests shared. Those of the tools are the four about wrong verdicts, endings and teams.

| The tester had | Commit | Cases | Passed | Controls that passed |
|---|---|---|---|---|
| Log files | 9aa87bbb, and db1c7eaa for eight controls | 13 | 13 | 13 |
| Patterns | 118eb36e | 12 | 11 | 12 |
| The operator's tools | 118eb36e | 4 | 3 | 4 |

| Did not pass | Cause | Now |
|---|---|---|
| A `lost` line without a pattern's text, in `check` | The script could not run, since `check` refuses that line and names the missing field. [N7011](bugs/N7011-a-pattern-is-treated-as-a-spelling.md) chose that | It stays so. No verdict is given, and the same case through the agent passes |
| 24 acknowledgements of old violations | A node ran out of heap: [N9006](bugs/N9006-acknowledgements-fill-the-heap.md) | It passes at db1c7eaa with 12 million verdicts, and at each node in turn with 24 million. Every answer was a 503 that asks for a retry |

## Narrow cases that stay

An earlier list had the losses and wrong answers that stood only under "Left". These are the feeds' and receivers', read against today's code.

| Case | Now |
|---|---|
| A log comes and goes while the agent is down | A gap, unless another log's change explains its folder's time: [N8601](bugs/N8601-a-log-comes-and-goes-while-the-agent-is-down.md) |
| Compaction that was turned off again, with transactions | Fixed: [V9](bugs/V9-kafka-promises-too-much.md) |
| A lost copy of kept events | Fixed: [N8610](bugs/N8610-a-lost-copy-of-kept-events-is-never-made-again.md) |
| Repeats through two gateways, or from beyond the window, and Debezium off the recipe | Their files have fixes, or say why two runs cannot be told apart. They were read, and not run again |
| A lane fails over while Kafka is read again after a restore ([N290](bugs/N290-restored-vouch-still-withdraws.md)) | Not tried |
| A deleted log whose writer the kernel will not tell of, as for an agent that is neither root nor the file's owner | Fixed: [N8620](bugs/N8620-a-quiet-writer-of-a-deleted-log.md) |
