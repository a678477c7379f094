# The upgrade from 0.2.0, checked under load and faults

This is the account of a tester, which is a model. Each row is one run of real processes, on four cores that other work
shared. The old release is c0e276ff. The new one is 83d57ff5, or in rows marked "later" a merge of 00a0f637 and a0dddcb4.
Scripts are in `finds/levels`, except `finds/upgrade/rolling_upgrade.py`. "Up" and "back" are restarts on either release.

| Script | What happened | Result |
|---|---|---|
| `rolling_upgrade.py` | Secured. Up, back, up, and the leader killed at `finalize` | All 9,782 live violations were exact. **It failed** on 1,300 of the backtest's. The four printed had the message `?` (N3606) |
| `rolling_upgrade.py pause` | The same, with the leader paused | Passed, with a whole backtest |
| `examples_through_an_upgrade.py`, seed 1 | Drops, late events, dismissals and rule changes. Up, back, up. The leader cut off inside `finalize` | No wrong verdict in 208,406 events. **Twins differed** (N4140) |
| The same, seed 2 | Bounds of 5 ms, and drops. Every link cut inside `finalize` | Held: 45,799 events |
| The same, seed 3 | All nodes killed inside `finalize` | 12,963 violations, equal to those of `check` |
| The same, seed 1, later | Drops, late events and dismissals beside old twins. All up, back and up. All killed inside `finalize` | Held: 180,710 events, and no twins differed |
| `connectors_through_an_upgrade.py feeds heartbeats` | Old `kafka`, `otlp --numbered` and `kafka-alerts` through up, back, up and `finalize`. Then they were upgraded | Held: 14,462 records each way, with no gap |
| The same, `clients` | Old Java, Python, Node and Go clients, and `send`. Then the agents were upgraded | No false or missed violation, and 119,327 ticks counted once. The 1,060 `inconclusive` verdicts were not judged |
| `commands_of_both_releases.py` | Each release's commands at the other's nodes. A backup of 0.2.0 restored | Passed on the later build, mostly by exit status. A first run failed on two mistakes of the script's own |
| `moves_under_pressure.py`, seed 1 | `--memory 512m` and long keys. Up, back, all killed and up, and the leader killed inside `finalize`. Then kills and a pause | Exact: 191,261 holds |
| The same, seed 3 | `--memory 512m`. Growth to five nodes, kills, one full disk, three full disks, and a cut | Exact: 881,800 holds. No shard was split |
| The same, seed 4, later | Growth and drains. One node, and then all, killed as a split began. One killed as merges began | Exact: 466,700 holds, 5 splits and 3 merges |
| `large_post_before_finalize.py` | One post of 4 MB at level 1 | **Checking stopped** ([N4141](bugs/N4141-large-post-before-finalize.md)) |

"Inside `finalize`" means that a paused node kept the change pending, and that the request was unanswered at the fault.
Under gaps, the examples' checker excuses a missing violation if its rule reports any gap, so that half of it is weak.

## N4140: twins of the two releases differed for good

At level 1, `QuietKeys.refused` noted a dropped or late event of a rule with parents, and 0.2.0 does not. The note never
ends and is in the digest. So nodes logged every 5 s that verdicts may be wrong, also after `finalize`. Builds that printed
each part of the digest showed the cause. `twins_differ_for_good.py` showed the bug on unchanged builds, and its control
passed. The script passes on the later build. The fix is recorded under [N3963](bugs/N3963-twins-differ-after-finalize.md).

## Runs that showed nothing

Four runs of `moves_under_pressure.py` did not finish. In the first, at up to 6,000 holds a second, the cluster fell behind
and `can-stop` did not return in 100 s. The machine's load was over 100, and the cause was not traced. Later runs had lower
rates. The other three waited 100 s for a calm `status` after an outage, though the script had set a source wait of 120 s.

## Not tried

- The cases `all` and `kept` of `rolling_upgrade.py`.
- Debezium through the upgrade, and new agents or feeds beside nodes that go back (`EARLY=1`).
- An entry that waits for level 2 while an old node remains, and a rename or a drain while both releases run.
- A split for a hot key, and a split or merge of instances that are on disk.
