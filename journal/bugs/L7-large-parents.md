# L7: one event of a parent with 500,000 children killed both twins

State: fixed

**Found by** a model's stress test on real nodes, and by another's review of the engine, which found eight routes to it.

**How it showed.** An account with 500,000 open holds closed. If the `close` raced, was dropped or late, came during a gap, or the rule had a
computed deadline or a guard on `time`, both twins ran out of heap, and did again at each restart.

**Cause.** Everything that reasons about a parent's event kept an object for each child on the heap, all at once:

| Where | What | Now |
|---|---|---|
| `RaceSearch` | The set of picked bindings | Off the heap |
| `Races` | A whole replay, 1.9 KB | `Replays` plays one at a time. Results wait off the heap until the stretch is certain |
| `RuleRaces` | Two IDs for each suspect | `ReplayedFailures`, off the heap |
| `Races.write` | All kept races in one array, at each checkpoint | Pieces, as for gaps |
| `Cases.matching`, `openUnder`, `sweep`, `Losses` | A decoded case | `ScratchMap`: 256 on the heap, the rest off it |
| `Judge`, `Marker` | A ruling that awaits its row's failure, a deferred mark | The same |
| The shard's publisher | A verdict for each child of a dropped event, in one turn | `VerdictQueue` holds them, compressed, and the rule waits until they are out |

Three things cut the work too. A child that ignores all of its slice is not replayed. Children that differ only in a far deadline share one
replay (`FarDeadlines`). And a deadline with `since` no longer counts as possibly due at once (`DeadlineFloor`).

**Not used.** Treating a parent with many children as too large to try would make verdicts depend on how shards are cut. Two passes over the
children, with no results kept, would double the cost of every ordinary race.

Skipping a child is sound only if a replay would have left it alone. It did not: a race too large to try made every instance that it reached
unknown, even one that ignored all of it. `Orders` now leaves such an instance as it is.

**Tests.** `LargeFamiliesTest` runs ten routes with 60,000 children in a heap of 32 MiB, and checks the verdicts' counts.

**Cost.** In one engine with 500,000 children each route takes 3 to 6 s in all, where the plain close takes 1.6 s. The races in a snapshot are
format 2, and format 1 is read.

**Left.** That work was one turn until [N1361](N1361-doubt-takes-no-turns.md). What is kept about each child in doubt counts in the memory for instances.
