# W23: false violations where a race met a drop, an overflow or a stored time

State: partly fixed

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

**Left.** All three take an extreme, and only the first has a test. [The semantics](../../docs/semantics.md#where-races-are-not-exact) lists them.

- Racing sums whose total overflows only in another order: [N230](N230-overflow-in-a-race.md).
- One of more than 8 racing sums that only another order would have refused. The binding has then broken the rule in every order, but a later violation may name the wrong step.
- A bound over 4 ms is forgotten after a day, if a computed duration counts from it and decides a state or a deadline.
