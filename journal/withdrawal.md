# Withdrawing a violation

## The problem

An emitter starts while its host is cut off, emits `reopen`, and connects a minute later. Nobody could wait for it, so a `hold` in that
minute was reported as a violation. The late `reopen` made later steps inconclusive, but the false violation stood. It must be taken
back once, whenever the newcomer comes, whatever has failed or moved since, and without taking back true ones.

## Where to find the violations

These were weighed on paper, so they have no figures.

| Option | Outcome |
|---|---|
| The engine remembers what it reported | Needs a limit in time or memory, and a storm has millions. It would miss those that only a scout reported |
| Replay the slice from the lanes' logs | Exact, but lanes are trimmed within minutes |
| The verdict log's primary matches news against its entries | The news can arrive before the violation, from another shard, so the log would have to keep it. It also puts rules on the log's one thread |
| **The shard reads the verdict log, like any reader** | Chosen |

A late event goes to the shards that own the bindings it matches, and those are the shards that reported the violations. So a copy waits
until its own verdicts are stored, asks the log where the event's time begins, and reads from there (`shard.Withdrawals`). The news waits in
checkpoints until that is done. A withdrawal's ID is a hash of the violation's, so repeats from twins and replays are stored once. One
search serves all the news that came during the last, so a flood of late events is not a flood of searches.

## Which violations

A violation is a candidate if it is in the event's slice, is no earlier, and was decided before the news had its place. Then:

| Test | Why not, or why |
|---|---|
| The type can change an instance | A late `close`, or a `reopen` from before the `close`, would withdraw a true violation |
| Replay the evidence with the event added | Unsound: evidence omits ignored events, which the added event may bring to life |
| **Follow two runs, with and without the event, through every history that fits the evidence** | Chosen (`AvertingSearch`, `TwoRuns`). It follows states, and only whether values and deadlines are equal |

Rules with parent instances get the first test, since the search would have to pair whole chains of instances.

## What went wrong

- **The scout reports steps that lie after a late event's place.** An event of an overdue type is placed at that type's frontier, which
  the scout has passed. Its verdicts now carry the cut that it started from as the time at which they were decided.
- **I expected a capture from before its hold to withdraw nothing.** For "never both" it does: the key may have been released in the
  three minutes before, which the evidence cannot rule out. Without that memory it withdraws nothing.
- **Late events were first taken at their exact stamps.** The simulator found a capture that happened 1.5 µs after its hold and was
  stamped 31 µs before it, whose false timeout stood. The lane now logs a late event's bound.
- **The property failed in 4 of 3,000 seeds** at first, by demanding too much. It wanted a withdrawal where the step fails either way with
  another number in its message, and where the late event would have overflowed.

## Left

A violation keeps [its own late bound](bugs/N5602-withdrawn-just-before-a-gap.md), but not those of its evidence, so they are taken to be 50 ms. Nothing is withdrawn for
a rule that has been removed, since its events are no longer routed.

## Which violations a late event reaches

It works for as long as the violation is stored, also after its rule is changed, renamed or removed. A text that has stopped no longer
knows which gaps it allowed for, so for it every late event is news. "Could have averted" is judged from the
violation's evidence, which omits ignored events, so a true violation may be withdrawn if its key could have been in use before.
After a gap, a drop of its slice, or any race of its rule in that shard, the evidence's events are trusted, but not their states. After an hour, or 1,000 more, a drop counts
for every slice of the time in which its rule was in doubt.
In a rule with parent instances, and for a violation with a `reason`, any type that can change an instance counts. Unless all times are exact, a late event may lie
anywhere within its error bound and 50 ms more, or, if that is larger, the worst bound that its shard has met since one of the rule's timers before it. That reaches an earlier
violation only if a step of its rule had so large a bound at that time, or a race left a failure that another order has so much later.
