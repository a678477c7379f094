# Test drivers, saved runs, and a review of changed checks

A model's review of 8f41992a counted four drivers of the engine, two local clusters and two classes named `Nemesis`. It also noted that a kept seed is no regression test, since its history changes with each commit.

## One driver

Each of the four made its own engine. Two encoded events into blocks, two routed them through an inbox, and three copied snapshots. `EngineDriver`, which was `Rig`, and its `InboxFeed` now do that for all.
That saved no lines to speak of. The other three only decide what happens when:

| Class | Its schedule |
|---|---|
| `Fleet` | Blocks of random sizes, with splits and merges. It uses no inbox, so a failure is the engine's own |
| `RacingShards` | Stamped events from a log, with restarts that read the log again |
| `StalledShard` | An overdue source, and the scout |

One schedule for all was not built. Each draws its random numbers in its own order, so every seed that once failed would have become another case.

A temporary copy of `RowEngine` hashed each engine's blocks, notices, turns, cuts and snapshots until it was closed. In 70 test classes, with 12,884 cases and 159,066 engines, the hashes were the same before and after.

## What only shared a name

| | One | The other |
|---|---|---|
| Local clusters | `LocalCluster` is the product's `up`. It founds all nodes at once, and they end with it | The fault check's `ClusterUnderTest` runs any build through its public command. It adds, wipes and cuts off nodes one by one, and must not depend on the code that it checks |
| Faults | The simulator's `Nemesis` overlaps faults in virtual time, and aims them at messages | The fault check's `FaultInjector` does one at a time to real processes, and waits for health after each |

Each pair has only a few lines in common, so they stay apart.

## Saved runs

All of a run's faults draw from one stream of random numbers. Some draw when a message passes, so one more message can change every later fault.

| Option | |
|---|---|
| A stream for each fault | It would change the course of every kept seed |
| Save the lanes' logs, and replay them on an engine | Exact on any commit, but blind to bugs of clocks, logs and the controller. Not built |
| Save each number that a fault drew | Losing messages draws one for every message |
| **Save each fault's time and victim, and the positions of its numbers in the stream** | Kept. Seeds 0 to 23 took 0.3 to 11 KB each |

Those 24 seeds kept their fingerprints, and each replay had its original's. In three replays the oracle demanded a few more violations: a fault that waits for a message excuses doubt from when it is planned, but in a replay only from when it strikes.

To stand in for another commit, 12 runs were repeated with 10 µs more delay in the network:

| | From the seed | From the text |
|---|---|---|
| Runs with the same faults, victims and lengths | 5 of 12 | 11 of 12. The other was not traced |
| Failures that came again | 1 of 2 | The same one |

So the text keeps the faults, and lets one delete those that do not matter. It was not shown to keep more failures, and a bug still needs a scripted test.

## Review of the checks that changed after 69d76e8d

A model that had made none of the changes read each one. Those not listed were as strict as before, or stricter. It made the three changes in the last column itself.

| Check | Finding | Now |
|---|---|---|
| Two zones ([N1326](bugs/N1326-oracle-and-a-zone-that-returns.md)) | One moment with one zone excused every log for the rest of the run | A log may enter one zone only within 10 s of such a moment. 50 new seeds with zones pass |
| Overflow in a window ([N1322](bugs/N1322-oracle-demands-of-a-frozen-window.md)) | Looser with cause, but it also excused later versions of the rule, and versions without windows | Only versions with windows that had begun by then |
| Crowded lanes | Every kept seed still has its run. The runs without faults, and those of `OverloadTest`, had lost their crowded case | Each has one again |
| A miss's time (N1325), and `TimeScale` | Reports of misses were not checked at all before. A lost event's gap is demanded at one time, as before | Kept |
| Mass losses in the fault check ([S5](bugs/S5-loosened-oracles.md)) | Looser with cause. But it adds up the sizes of a loss's pieces, though each is the size so far. So a loss of several pieces excuses too many drops without a verdict | Open |
| Edits that had used a longer timer | Each still makes a new version | Kept |
| The shared mark | Its tests are all new. The random one looks only for false violations, and `MassLossTest` has the true ones | Kept |
