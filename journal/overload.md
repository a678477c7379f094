# What a cluster does while nothing is checked

## The problem

At 1.6 times capacity, 40 s passed with nothing checked, and halving the load did not help ([H10](bugs/H10-three-times-capacity.md)).

**No thread waited.** Both cores were full. An event that the sieve takes costs about 0.5 µs a copy, and one that reaches the reasoning about gaps about 4.
An overflow parts most events from their partners, so it sent millions there, and that work caused the next overflow.

## Method

Two nodes with a pinned core each, and `bench --profile overload` on two more cores of a busy virtual machine. Once warm and level, they kept up with 1.2 million events a second in one run, and fell behind in another.
Nodes were profiled in slices of 10 s. A temporary log in `SievePass` gave each pass's bounds, its rules, and the events that it forwarded. That log found more than the profiles did.
**Every figure is of one run,** and such runs differ by 40%. The changes were added in turn, at different loads, so each has the share or count that it moved, and no throughput of its own.

## Changes

| Cause | Change | Before | After |
|---|---|---|---|
| Each capture without a hold, and each hold that timed out, left a mark | Once suspects are sampled, all bindings share one mark (`Presumption.shareMarkUntil`), so the sieve takes those steps | 12% of samples in marks, and 18% in the engine's timers. They overlap | Under 1% each |
| A total that missed an amount was followed for 1,000 steps, and each source's first 1,000 drops hit the busiest accounts | 16 steps while suspects are sampled | 11% in cases | 3% |
| An emitter halved its older readings of the clock again and again, so none was left around a record that had waited | Readings get sparser in proportion to their age | Early bounds of 713 ms at 30 s, and 626 ms at 100 s, in the setting of `OldReadingsTest`. In a young process, 15 ms at 25 s | 1.1 and 1.5 ms |
| Under backpressure types have different frontiers, so rules parted. Each then got one window a turn, and they never met | Rules with a backlog go together (`Convoy`) | Mostly 1.6 to 3.6 of 5 rules in a pass | 5.0 in half of the samples with 18 sources, and in most with 2,000. Otherwise as before |
| Each lagging copy had the log read and routed again for it. On six real machines that doubled the lanes' CPU | From 3 s behind, all but the slowest range share a tenth of the thread | 2% of samples here | The same. **Four copies cannot show the gain, and it was not measured** |
| A spill wrote out all input, even what the next window needed | Only the latest goes | 2.3% | 2.1%, which is no proven gain |

[The backlog's journal](backlog.md) lists parted rules as a wrong guess. They did part here, and a second window would not have joined them as cheaply as waiting does.

## What the shared mark costs

It says that any binding may have entered any state that hidden events alone can lead to, up to some time after the loss. That time is as long as a hidden instance may wait for its partner, at most 60 s, and 1 s for error bounds.
In `hold_settled_once`, after a loss of holds and captures, new holds are then in doubt for 211 s and not 180. **A certain violation in those 31 s is only a suspect.** It is listed, since it is too late to be sampled.
A loss of only holds, or only captures, leads to fewer states, so the events that it leaves unpaired may still get marks of their own. So do all of a rule that has several levels, that can fail without an instance, or whose instances may live for ever.

A total that is given up stays in doubt until it is dismissed, even if the rule resets it later.

`SharedMarkPropertyTest` passed 3,000 seeds. With the mark left out of replays, it failed 3 of 278. `EveryHistoryTest` now runs its slices as mass losses too.

| Not chosen | Why not |
|---|---|
| Presume anything of every binding | A capture and a release that were both accepted would no longer be a violation |
| Exact marks as rows in the rings | No doubt would last longer, but it needs a new kind of row in snapshots, splits and digests |
| Let emitters drop by age | Backpressure must make no gap unless a buffer overflows |

## Results

No finished run had a false or missing alert.

| Nodes' cores | Sources | Offered/s, and for how long | Then | | Checked/s | Worst 10 s | Recovered after |
|---|---|---|---|---|---|---|---|
| 2 | 18 | 1,440,000 for 60 s | 450,000 | Before. A test suite ran beside it | 444,000 | 7 | Never. Under 600 a second for 50 s, and 59 s behind 40 s later |
| | | | | After | 513,000 | 149,000 | 25 s |
| 2 | 2,000 | 1,200,000 for 60 s | 375,000 | Before | Stopped | | 67 s behind 40 s later, and losing |
| | | | | After | 328,000 | 182,000 | 60 s behind 40 s later, and level |
| 1 for both | 18 | 600,000 for 100 s | 250,000 | After | 349,000 | 129,000 | 27 s |
| 1 for both | 18 | 1,500,000 for 200 s | 250,000 | After | 164,000 | 0 | 40 s |

In the last two rows the compilers' threads ran on the load's cores. That cluster's capacity is 400,000 to 600,000, as the redundant twins give way or not. In the last, memory peaked at 8.3 GB in the first half and 8.2 in the second, and disk rose from 2.2 to 4.2 GB.

**The target is missed:** 30% to 50% of capacity is checked, more only just above capacity, and the worst 10 s are far below half. Only recovery with few sources meets it.

## Left

- The start of an overflow is the worst stretch. Each source's first 100,000 drops become five to ten notices. An event near one sends all of its key's events in that pass to the engine, which is half of a running total's.
  The sieve need not do that for a notice that only continues an overflow.
- That stretch also runs cold code. The compilers took up to 65% of a one-core node for 10 to 15 s.
- Emitters rest and resume together. The stretch between has no event, and its deadlines still cost two hashes each.
- With many sources, most never overflow, so all that they buffered must be checked. No speed can bring that within 60 s of a long overload.
- Each rise of credit still costs a reply and a frame for each source.

## Neighbours

Ten kinds of dear or noisy rule at 20,000 events a second, each beside a cheap rule, with stamped times and with bounds of 5 and 50 ms. Each is one run of 40 s, with two clusters of three nodes on four cores.
The cheap rule's p99 was 0.5 to 1.6 s in all 30, and it lost nothing. The dear rule's own was within 2 s in 29. The miss was 2.2 s, where a parent's event renews its children's timers and bounds are 50 ms.
Beside a busy parent with dropped events, the other rule's p99 was 1.3 s.
