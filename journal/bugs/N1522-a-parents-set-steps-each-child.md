# N1522: a parent's `set` costs a step for each child

State: open

**Cause.** A child's weight in the digest depends on its variables, so its [group](../group-moves.md) cannot change them all at once. Two kinds of large parent that take turns also cost a step for each child.

**Test.** `GroupGuardsTest.norDoesOneThatSetsThem` is expected to fail. 100 events of a parent with 1,000 children take 100,000 steps. Parents that take turns have no such test.
