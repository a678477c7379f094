# Switches that are off by default

Beside each one, the code says what it gains, why it is off and when to turn it on, and names a note. This is the note for those that no experiment decided.
None of their gains has been measured, but for `--one-producer`.

A default is the choice that cannot give a wrong verdict, lose data or hide a failure. A switch is how a user says something that the cluster cannot know.

| The user says | Switch | If that is untrue |
|---|---|---|
| No earlier event matters | `rules apply --fresh`, `rules backtest --fresh`, `agent --fresh`, `new key` | False violations |
| No event came before this cluster | `--no-past`, `SLICEWATCH_NO_PAST=1` | False violations |
| Only Java emitters send this type | `rules backtest --emitted` | False violations, for want of what was posted |
| These are all the cluster's files | `rules apply --prune` | The rules in the team's other files go, with their instances |
| The topic has only these types | `kafka --types` | Nothing waits for the others, which gives false violations |
| Each partition has one writer, which sends heartbeats | `kafka --progress records` | Rules stand still on an idle partition, and one producer speaks for another that is down |
| These are all the producers, and each sends heartbeats | `kafka --heartbeats` | Rules stand still for one that sends none, and nothing waits for one that is left out |
| Every sender numbers its records | `otlp --numbered` | A record that is dropped before it has a number gives a false violation |
| One producer writes each partition | `kafka --one-producer` | Two producers gave 81 false violations in 200 cases |
| One thread writes each log file | `agent --one-producer` | False violations, from lines that are taken to be in order |
| A deleted row has all its columns, or no text is a number | `--assume full-identity`, `no-numeric-text` | False violations |
| The disk may be an old copy | `node vouch --restored` | A needless gap |
| Times are in this zone | `--zone` | They shift by hours |
| Nobody need hear of this rule yet | `shadow` | Its violations reach nobody |
| Half a second matters to this rule | [`prompt`](prompt-rules.md) | Its types' sources send up to five times as often, and new ones have 100 ms to be heard |
| The application acts only once the cluster has answered | `actsOnceAccepted()` | A lost host gives false violations |
| The node shares its machine | `--cores`, `--memory` | Some of the machine lies idle |

`error_ms` is 50 unless the client states another. It was 0, which kept a post's verdicts equal to those of `check` on the same lines, and made 5 ms of skew a false violation ([W15](bugs/W15-own-times-counted-as-exact.md)).

| Trades | Switch | Against |
|---|---|---|
| Events that outlive a reboot | A spool folder on disk | Write-back, which can stall `emit` |
| One team cannot take the cluster's memory or CPU | The [quotas](teams.md) `instances` and `steps` | A rule that is suspended loses alerts |
| Fewer sockets and handshakes | `sharedConnection()` | One connection's trouble holds up every source on it |
| Finding a leaked buffer | Netty's leak detection | Stack traces on the event path |
| [An alert's delay by stage](where-the-time-goes.md) | The logger `stages` | 40 lines a second for each lane and copy |
| `jps` and `jstat` | The JVM's counters | A mapped file whose write-back can pause the JVM |

The rest are for one task each, and would get in the way of any other: `node --local`, `rules test --strict`, `KILL_AFTER`, `DOUBLE_AFTER`, `-DupdateDocs`, `-DwriteFolder`, and the Maven profiles
`peer`, `checks`, `release` and `jmh`.
