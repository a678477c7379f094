# W23: false violations where a race met a drop, an overflow or a stored time

State: fixed

**Found by** models. It is what was left of [V4](V4-races-at-the-edges-of-gaps.md), [N230](N230-overflow-in-a-race.md), V2, V6 and N62.

**The plan was one coarse rule**, in place of the analyses. Each form of it doubts something that must stay conclusive, so none was built:

| Rule | What it would doubt |
|---|---|
| After a drop, any error bound makes a suspect | A second charge under `at most once`, since every emitter has a bound |
| A test with arithmetic races as a writer does | Busy keys, where more than 8 such tests race with one writer |
| An instance keeps its worst bound for good | A busy sliding window, for ever after one lifted event |
| More than 8 racing sums that can be refused leave the total unknown | Every hot key with a limit |
| Any race under a gap makes a suspect, with none of the exceptions in `Edges` | Failures that the scout has rightly reported, which would bring back [V23](V23-violation-or-suspect-by-chance.md) |

So I searched first, to see what was really left.

## Drops

`EveryHistory` judged 609,000 random slices with races, drops and gaps, of which 147,000 had a violation. Two were false, and both were V4's untraced case. A parent's event was dropped, and a child with no row
took after the parent's case. That knows nothing of the races in the child's slice. In one the drop raced with an event that the child had ignored, and in the other only another order had the child at all.

Such a child now gets a case of its own, in which it may be anything (`Losses.racesInChild`). A flag that says "has raced" would not do, since a child's case is forgotten once its worlds are its parent's.
After that, 402,000 slices had no false violation. These also had refused and late events.

My first form counted the parent's own races too. Those are true of every child, and which children are replayed depends on the batches, so twins differed. Another model's run of new seeds found that, in 121000168. Only a race of the child's own counts now.

N62's rest, an inexact event just after a deadline that an exact drop started, did not reproduce. A later fix of V4 had closed it, and it now has a test.

## Stored times

Three ways reproduced at the first try: an exact event met a stored time whose step the row had forgotten, a guard on one chose the next state, and a more exact event started a deadline from one.

- Where a stored time only decides a failure, the row keeps the worst grade of the steps that set variables, in the bits of its opening step. Noting each in a map would have slowed every sliding window.
- Where it decides a state or a deadline, an exact event takes that grade from the row. A deadline also has bounds from 2 to 4 ms noted in the map of bad times. I first noted every bound, which was [N701](N701-every-stored-time-was-noted.md).
- That map now goes to disk when memory is short. Sources with their own times, at 50 ms, would have filled it in any case.

## Overflows

A test with arithmetic is held against every scenario that it may have met, as a failing one already was. If it overflows in one, its binding's later failures are suspects. That replaces taking such a test for a writer.

**Tests.** Three cases of `CoincidencesTest`, three methods of `StoredTimesTest`, and `OverflowsInRacesTest.alsoIfItTakesAVariableAndAnotherOrder` and the two after it. Nine cases failed without the fixes.

**Cost.** Of 431 certain failures of random machines in `EveryHistoryTest`, 256 are violations, where 257 were.

## The last three

**A total that overflows only in another order** is in [N230](N230-overflow-in-a-race.md).

**A refusal that only another order has.** More than 8 racing sums were taken to commute, and a failure in the trace's order was what made their total uncertain. With amounts of both signs the trace may have none.
Now each such sum is held against the later ones near it (`Margins.mayFailInAnotherOrder`). Looking forward is enough, since the first event that another order leaves out races with all that it moves.
If one may fail, they do not commute: their orders are tried if they are nearly a chain, and otherwise the total is unknown. Sums that the trace refuses are left out, so amounts of one sign still fill a total to its limit conclusively.
The test costs a step for each racer. Far from the limit, one test of twice as many events serves for half of them.

I rejected marking the binding as frozen, which outlives its instance, and widening the total by the amounts, which is wrong if the failure resets it.
The cost is that a busy total with amounts of both signs, once within its racing amounts of the limit, has suspects until its instance ends. A guard on two of more than six racing totals is tested at only some of their corners.

**A time stored over a day ago.** The map of bad times had to forget, and no span is long enough for a computed duration. The row already kept the worst grade, and replays kept only whether there was one.
They now keep the grade, in the same byte, for rules that compute a duration or start a deadline from a stored time. Those rules no longer use the map, and the separate path from the row's story to a failure is gone.
Sliding windows still use the map, so that one lifted event is forgotten.

The test for a computed duration was also too narrow. It looked for a product, and missed `time - issued > ttl_ns + 1s`, whose error was forgotten after 3 s. Now any field or other variable beside a time counts.

**Tests.** `RefusalsInLargeRacesTest`, and the two methods of `StoredTimesTest` that start with `forDays`.
