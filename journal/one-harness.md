# One harness for tests, and a shorter CI

## The problem

`finds/` had 30,000 lines of scripts that testers, which are models, wrote to show bugs on real processes. 28 of its files were near copies of two rigs.
CI ran four of its cases, and ignored their results. The others ran only by hand, so several had gone stale.

CI took 23 minutes on 32 cores: 4 for the static checks, 17 for the tests, and 2 for those scripts, one after another.
Maven tests a module only after all that it depends on, so `cli` began after 5 minutes, and then took 12.

## The scripts

| Option | Why it lost or won |
|---|---|
| Merge the rigs, and keep every script | They take over half an hour on 32 cores, and nearly all repeat a test of the suite |
| One small rig in Python for the rest | It would be a second harness beside the Java tests, which already start real clusters and know expected failures |
| **Move what nothing else guards into the suite** | Won. It is about 250 lines |

Each script's name was looked up in `journal/bugs`, and its bug's file searched for a test class that exists. That trusts the file: those tests were not read against their scripts.
These had none, or were open:

| Bug | Now in |
|---|---|
| N2502 | `KafkaFaultsTest` |
| N2510 | `LostVerdictsTest`, `LostDisksTest` |
| N4107 | `ConsoleTruthTest` |
| N2702, open | `RepairedFoldersTest`, with a folder that 0.2.0 wrote as it stopped |
| N2901, open | `SmallNodesTest`. It watches the nodes for 120 s, where the script took 180 |
| N4124, open | `SuspendedRuleTest` |
| N4165, open | `DrainBesideASlowDiskTest` |

Deleted with no successor: the checkers that searched at random, the probes of the manual, and the rolling upgrades with a real earlier release, one of which showed N3606. CI ran none of them.
The journal still names scripts by their old paths. `git show c136017b9:finds/PATH` prints one.

## CI

`.ci/tests` builds nothing, and starts six groups of classes together, each with its own Maven. The classes of `cli` that take minutes are one group, so that none starts late.
The static checks run beside them, on a copy. Since classes are now chosen by name, the script fails if one leaves no report.
The first try had four groups, all of one priority. `SeedsTest` then started late and ended last, and a resumed cluster of `UpAndNodeTest` had a `clock` gap, probably since its nodes were starved.
That run took 15 minutes, on a machine that had other work.
So the seeds start at once, and the groups that only use CPU run with `nice`.

`OldDataFoldersTest` took 480 s, nearly all of it waiting for clusters to start. Its cases about wrongly stored rules are now `RepairedFoldersTest`.
