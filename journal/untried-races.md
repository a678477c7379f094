# Races that need no replay

## The problem

The engine tried the orders of each race as it came, before anything had failed. Posts, Kafka and OTLP have bounds of 50 ms and no tags, so a hold and its capture often race. Such feeds cost a shard six times what emitters do.
A hot total with a limit was replayed however far off the limit was. Beside a rule's default past, each of its races also opened a case.

[One judge](one-judge.md) would have removed all that, and did not pass its gate. This is what can be done inside today's analyses.

## The constraint

Twins cut the log into different stretches, and must give the same verdicts. So a short cut may not be a guess of the search alone. Either it gives exactly what the replay would, or the replay's own grouping of events changes with it.
Three of the five below change the grouping. The search then skips a binding only on a test of all its shown events, which implies the grouping's test for each.

## The short cuts

| Short cut | Why it is sound | Where |
|---|---|---|
| Put a replay off, and keep the events | A replay is a function of the slice, whatever its stretches. The stored form already had room for events that are not played yet, so no format changed | `Postponement` |
| Sums far from a limit | A threshold is a plane. If no corner of the box of totals fails, no order does | `FarSums` |
| Steps that do nothing | Events that each leave a state as it is commute there | `IdleSteps` |
| Like events | Swapping two events that agree in every field that is read only swaps their times | `LikeEvents` |
| Totals that gaps leave unknown | If each gap by itself hides events that add any amount, another order reaches no total that the gap could not | `Tracker.hasUnknownTotals` |

Three more changes are in windows and stored times:

- An event that a rule's `if`s rule out reads no window (`IgnoredEvents`).
- A step is not weighed if no line can hold over all of its key's recent entries (`FarLimits`).
- A shard opened windows, and noted stored times, for every event that it had, also for keys of other shards. With twenty rules on four keys, that was about half of them.

**Putting off, and gaps.** A gap must hear of the moment at which a race's orders come to agree. That seemed to need a replay of every kept race when a gap starts.
But timers only end instances in these rules. So the orders can come to agree only when a timer runs out and the trace has no instance. Those moments follow from the events, and the binding is looked at then. Most have one, at which they are forgotten.

## What each gained

A scratch driver played `bench`'s shapes through a router and two shards on one thread, at 100,000 events/s of event time. These are ns of the shards' CPU for an event, in one copy.
Each is one run on a machine with more load than cores, and like runs differ by a fifth. Where both runs had the same events, their verdicts were the same byte for byte. Tallyfin through emitters takes about 900.

| Change | Traffic | Before | After |
|---|---|---|---|
| Putting off, and fewer visits | Tallyfin as posts, after 36 s | 7,730 | 3,630 |
| | Untagged hand-offs | 2,420 | 1,500 |
| Far from a limit | `ledger` | 2,330 | 1,280 |
| Unknown totals | `ledger` with a past | 5,500 | 1,550 |
| Steps that do nothing | `peaks` | 8,870 | 4,250 |
| `FarLimits` | `peaks`, share of the profile that weighs steps | 29% | 6% |
| Stored times: own keys only, fetched together | Twenty rules as posts | 45,600 | 39,300 |
| All | Twenty rules, side by side | 17,200 | 11,500 |

`peaks`, `stock` and `escalation` were written after the other changes, as rules that nothing was tuned to. `peaks` was then the worst cell, and led to two of the changes.

**What putting off costs.** A race whose orders agree at once used to leave nothing, and is now kept until its timers have run out. The hand-offs took 56 MB in place of 15, and Tallyfin's posts 409 in place of 320. Those entries go to disk like others.

## On a cluster, and through `check`

`bench/shapes` on two nodes of one core each, at 50,000 events/s after 60 s, with no past. The machine had two to three times as much load as cores, and each cell is one run with a profiler attached. No run had a false or missing alert.

| Cell | CPU-s per million | Times Tallyfin's | Target |
|---|---|---|---|
| Tallyfin through emitters | 7.2 | | |
| `peaks` | 15.2 | 2.1 | 2 |
| Tallyfin as posts | 21.4 | 3.0 | 2 |
| Twenty rules | 34.8, and over 5 s behind | 4.8 | 5 |

At this rate Tallyfin's figure is mostly fixed cost, which flatters the multiples. Earlier runs of Kafka and OTLP fell behind on these three cores, so they have no figure. Backtests and the other live cells were not timed.

`check` read 2 million events of each of the 17 shapes, with every verdict right. Tallyfin took 5.25 CPU-s per million, with the command's start. Single rules took 0.6 to 1.4 times that, and twenty rules 3.6 times. With 200,000 events it was 0.6 to 1.2, and 2.9.

## What failed

| Try | Result |
|---|---|
| Putting off alone | 7,730 to 5,010 ns for posts. A count showed 2.5 visits for each race, of which one was for events before the cut. Without those, and with scratch maps that start at their last size, it was 3,630 |
| Expiring windows 64 at a time, with their entries fetched together | 2,860 ns against 2,760. It was taken out. That is the third try at this expiry |
| An unreachable state as the control, to have each race replayed at once | It changed what gaps presume, in 11 of 300 seeds. The test now has a switch |

**Wrong guesses.** That the earlier profile ruled laziness out, since the replay itself was 12%. Most of the rest was the later visits of what a replay leaves, which putting off saves too.
And that the test for sums in large races looked at every sum. It did not, which was [N6350](bugs/N6350-large-race-ignores-a-check.md).

## What is left

| Cell | Cause | What it would take |
|---|---|---|
| Posts still cost a shard over three times what emitters do | Each raced key leaves the sieve once for each rule, and each event asks three maps whether its key is kept | A log of races in the sieve, with one entry for all of a key's rules. An unsound sketch gave 1,800 ns. It needs an index by parent, and a place in checkpoints |
| Races of state machines beside a past or another gap | Each opens a case, which is 54% of the cost | A mark in place of the case. It would be less exact, and was not tried |
| Stored times under posts | Each event with a bound over 4 ms writes an entry for each rule | The row has its worst bound already, but never forgets it |
| A total that another event reads | The totals in between matter to the reader, so its races are replayed | A box for readers too |
| Windows | About six cache misses to open a key, as many to store it, and ten to expire it | Windows in the sieve's rows |
