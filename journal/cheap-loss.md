# Making loss cheap

## The problem

Once lanes push back and emitters overflow, the cluster checked a fifth of its capacity or less, and so went on losing. On 12 cores at 6 million events a second, with disks of 4 GB and buffers of 4 MiB,
nine cores took 15 s for under 2 s of event time. Half of all matches left the sieve.

The guess was that a loss orphans events throughout, and that all sources should therefore lose the same stretch of time. **That was wrong.** An orphan costs about what any event does, since [the shared mark](overload.md). Counters showed two other costs:

- **The start of a gap.** Every key with an event near one goes to the engine, with all its events of the pass. Where one account has 30% of the traffic, that is half of a running total's events. Each entry of each lane had a start of its own.
  The slower checking went, the more entries fell into a second of event time, so this fed on itself.
- **The time before suspects are sampled.** An emitter sent its first 100,000 drops one by one, though lanes keep the keys of only 1,000. So the lane learnt of a loss's size only as fast as the shards got through it.
  Meanwhile each account that had missed an amount was followed for 1,000 steps.

## Options

Two nodes of one core, with disks that are low from the start, 400 sources and buffers of 1 MiB. The load is 150,000 events a second, then 750,000 for 40 or 50 s. Counters were patched in.
**Each row is one run on a machine with twice as much load as cores, so the share that left the sieve says more than the rate.** Both are from 15 to 35 s into the surge.

| | Matches that left the sieve | Accepted a second |
|---|---|---|
| Before | 16% to 24% | 0.1M |
| A floor, which is not sound: no drop keeps its keys, and one notice covers 8 s ahead | 0% to 7% | 0.2M to 0.7M |
| Starts rounded down inside the overflow | 15% to 26% | 0.1M |
| Starts rounded, also upwards | 14% to 22% | Under 0.1M, on starved cores |
| The same, and no drop keeps its keys | 6% to 10% | 0.3M to 0.5M |
| **The same, but emitters keep the keys of 1,000 drops** | **2.5% to 6%** | **0.3M to 0.7M** |

Rounding down failed because a source's promise stands just before its unsent drops, and so does the frontier. There is no room to round into. Rounding up works since earlier notices cover what it leaves out.
The emitter's change was not run without the rounding.

## What was chosen

- **`lane.LoggedOverflows`** keeps, for each type, the stretches that the lane has logged as overflowing. A piece that starts inside one is logged from the roundest time in it, up to 8 s past the frontier. All lanes pick the same times.
  A run of drops inside one keeps no keys, since every slice of that type is in doubt already. No format changed, and no notice is put off.
- **`knownDrops` is 1,000 by default.** The rest of an overflow is one record with its whole size, which the lane logs at its start. Suspects are then sampled from the first second.

| Not built | Why not |
|---|---|
| Have lanes discard what quiet sources have buffered, so that all lose one stretch | It loses events that could be checked, and the contract allows a gap only where a buffer overflows |
| Let the sieve ignore a start that only continues an overflow | It would spare the few starts that are left. Their cost is now small |
| Delete `OverflowBackoff` | Each new overflow of a source would be a new record, and more starts |

## Cost

Drops 1,001 to 100,000 of a run used to name their event type. They are now a gap of all the source's types, as later ones always were. Overflows under a second apart may be reported as one.

## What went wrong

The first version joined two overflows that were under a second apart without logging the time between. A later piece that fell into that hole had its start moved past it, so its drops lay in no gap.
One run of `bench/overload` had a false violation with that version. The run kept no verdicts, so the hole is only its likely cause. `bench` now prints a false alert in full, with its evidence. It was found by reading, `LoggedOverflowsTest` fails with it, and it was never released.

It then kept only the latest stretch. That does where lanes push back, since all sources are held at one time. But in a run on 12 cores the load's own sender was the limit, so its sources were behind by anything up to 40 s,
and overflowed again and again. Their pieces came in any order, and 20% to 85% of matches left the sieve. It now keeps 16 stretches. That load has not been run again.

## The disk of 300 MB

One run of `bench/overload` with `DISK=300m` and a kill had stayed in backpressure. Two more runs of it pushed back for some seconds after the kill's rebuild, and recovered.
Such a disk has 44 MB above the lanes' reserve. In the run that was sampled, the survivors then stored 14 MB, so the room kept for checkpoints must have taken the rest. That counts each copy's state as it is in memory, and after a kill each survivor has every range.

If that room alone exceeds what the disk has, lanes accept nothing. Time then stands still for the rules, so no instance expires, and nothing frees any. That is the manual's "instances outgrow the disks". It fits the first run, which is not proved, since it did not recur.
