# N4125: four fault scenarios failed on starved cores

State: partly fixed

**Found by** a tester, which is a model, with a checker that is not in this repository, and seed 41207. Four cores were shared with other clusters and with CI, at a load
of about 50 to 250 on 32. None was run on idle cores.

| Scenario | Commit | What the checker reported |
|---|---|---|
| `born-in-outage` | 44a9cc1f | Sources that started in an outage, and some that were watched, were silent or late. 158 false violations followed. The checker's list had 94 of them standing, but a follower got further withdrawals 1 to 3 s after that list, for every violation of that rule that had a `reason`, as the three examined had. Also 21 violations never delivered, of which those printed were from the load's last 3 s |
| The same, run again to repeat that | 44a9cc1f | No false or missing violation. 43 needless `late` verdicts. Some alerts were 100 s late |
| `new-silence` | 44a9cc1f | Five closes were `PENDING` under backpressure. 505 violations were never delivered, probably since three of those sources had no agent, and stayed open gaps. 16 withdrawals, one of a false violation. 14 needless suspects, 4 violations only in the backtest, and 35 events missing from a slice's story |
| `power-cut-and-one-disk` | 83d57ff5 | Needless `clock` gaps, like N1323 |
| `new-zones` | 44a9cc1f | Two suspects of a backtest, 6.8 s after its start, for a rule that remembers 4 s |

All but `new-zones` had not caught up 90 s after the last fault, like H10. Both `new-` scenarios also complained of `unsure` gaps, a cause that they do not allow.

**Cause.** Not established. The runs' records were not kept, so a second look had only their summary lines and the checker's code. That shows:

- The checker waits for the cluster to catch up, and lists the verdicts even if it has not. "Never delivered" means absent from that one list, and a false violation
  "stands" if that list has no withdrawal of it. Both runs with such counts had failed one such wait, though it is unknown whether it was the last.
  So the counts cannot tell a late verdict from a lost one.
- In `born-in-outage` the checker on purpose does not excuse sources that the cluster has yet to hear of. [The limits](../../docs/limits.md) allow their violations, if withdrawn.
- `unsure` is a [documented cause](../../docs/inconclusive.md) that no scenario's list of allowed causes names. That complaint, 600 times in `new-zones`, does not
  show that a gap was needless.

`born-in-outage` ran once more, at 0af2ae5d, with the same seed, at a load of about 20 to 70. It failed. It was 45 s behind 90 s after the faults, but caught up before the list.
Of 22,108 true violations the checker found none undelivered, though some were left in doubt, and no false one of a new source stood. **One false violation stood**, of `untimed_orders`:
an order that was settled after 1.5 s, by a post without a time, before any fault. A later run that kept its records had two of that very shape, which were [N5000](N5000-events-behind-a-slow-answer.md). That this one was too is a guess.

## With a checker that waits

The checker now lists the verdicts only once every rule has caught up. With seed 41207, on one or two cores at 0.3.0, and on four crowded ones with [the log as the queue](../log-as-queue.md), both scenarios had **no undelivered violation, and no false one that stood.**
So the earlier alerts were very likely late and not lost. That cannot be proved for those runs, whose records are gone.

`overload-kill`, seed 730916, had overflowed an emitter whose events the disks had room for. That was a needless loss, in reported gaps, and the log as the queue is its cure. With it the scenario passed, in one run on four crowded cores: 8.4 million events, and 2,059 drops, in a scenario with a source that is built to overflow.

**Left.** Both scenarios still fail on starved cores, for doubt that the checker calls needless. None of it is traced.

| Scenario | What the checker reported |
|---|---|
| `born-in-outage` | Two sources that started in the outage had bounds of over 1 s. Their `clock` gaps withdrew 27 true violations, and made 371 verdicts inconclusive |
| `new-silence` | 79 true violations withdrawn, in a run with 1,509 late events. Eight suspects that no gap seems to touch, and 22 `unsure`. It was 4.6 s behind 90 s after the faults |

**Test.** `BacklogTest`, for the overflow.
