# Summarising mass loss

## The problem

Every dropped event was reported for each binding that it touched, and every gap for each rule. So loss made work. In one overload,
27M drops became 10 GB of `inconclusive` verdicts, and a quarter of an hour after the load had ended a range was still 1,000 s behind.
With 200 rules on one event type, 3,000 sources killed at once were 600,000 gaps in every shard, and every node of 1g ran out of heap.

Making each report cheaper had been tried. It took 10 to 30% off the engine's time, and the rest was spread evenly over a dozen steps
of making and storing a report. The reports had to go.

## What was chosen

- **The lane decides** (`lane.MassLoss`). It alone sees all of a source's drops, and what it logs is the same for every shard, twin
  and replay. Past 1,000 drops in a row, or in a second, it skips the records and logs one stretch an entry, with the size so far.
- **Suspects are sampled by a hash of their IDs**, with a chance of 250 in the loss's size, for ten minutes. That needs no counter, so it
  does not depend on how shards are cut. `inspect` answers for any one binding. That hid true violations, so it now starts only [at a million lost events](bugs/W6-small-mass-loss-hides-violations.md).
- **Many sources share a gap** (`lane.SourceGaps`, `lane.GapPool`), after the first 32 in 10 s. Sources with the same types hold back the
  same violations, so waiting for the last of them loses little.
- **Rows no longer take dropped events.** They did where the effect was certain, to make 100,000 keyed drops in a row cheap. Keyed drops
  are now few, and a row that fails for want of one gives its suspect.
- **A checkpoint copies doubt in pieces, off the heap** (`SavedEntries`).

Kept from before: an emitter that has overflowed rests until the cluster has nearly caught up; an event that an overflow could have
held leaves no mark; and no scout runs while all input is over 5 s old.

| Not built | Why not |
|---|---|
| Each shard decides what is mass loss | It sees only its own keys' drops, so verdicts would depend on the cuts |
| List the first N suspects | Needs a count over all shards |
| Hold a run's first 1,000 drops back until its length is known | Delays their reports, and the frontier |
| Take a loss to hide all of a rule's types, and keep no marks | Holds that start after a loss of captures would be in doubt for 3 minutes |

## Figures

[`trace.py`](mass-loss/trace.py) has 1M holds in 40 s, each captured by one of 100 sources. In `lost`, 750,000 of the captures are
dropped. The example rules, three cores of a machine with a load average of about 20, one run each. Live is `send --live` to three nodes of 2g,
and counts the nodes from its start to 30 s after its end.

| | `whole` | `lost`, 0.1.0 | `lost`, now |
|---|---|---|---|
| Verdicts, live | 0 | 2,259,300 | 13,032 |
| The nodes' CPU | 44 s | 100 s | 66 s |
| Their resident memory at the end | 0.76 GB | 1.5 GB | 1.2 GB |
| Verdicts of `check` | 0 | 2,259,000 | 25,231 |
| Its user CPU | 8.6 s | 56 s | 15.5 s |

With 200 rules, three nodes of 1g and 3,000 sources killed without their spools, there were 19,800 reports of gaps. No node was seen over
380 MB resident, and lag was 0.6 s when first read, 10 s after the wait had ended.

## What went wrong

- **Retiring those sources put the cluster 13 s behind.** The end of each gap visited every mark of every rule, although an end at
  the present frees none. It now takes no visible lag.
- **Taking a gap to hold no overflow made hot totals slow.** A total that had missed an amount used to be given up as possibly frozen,
  and was now followed step by step, which took 30% of a shard in an overload. It is given up after 1,000 steps.
- **The search for races follows rows**, so once they lacked dropped events, a failure that only a drop leads to went unchecked. The
  simulator found a false violation. Such a failure is now a suspect unless its times are exact.

## Left

- A lost event still costs more than one on time, as the table shows. Its hold times out, builds a verdict that the sample then drops, and leaves
  a mark. The compiler also has cold code to compile.
- `holds_end_with_account` keeps each hold whose settlement was lost for its 7 days.
