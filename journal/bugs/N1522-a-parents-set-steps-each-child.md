# N1522: a parent's `set` costs a step for each child

State: partly fixed

**Cause.** A child's weight in the digest depends on its variables, so its [group](../group-moves.md) cannot change them all at once. Two kinds of large parent that take turns also cost a step for each child.

A `set` took turns with the shard's other rules. But when the groups passed from one kind of parent to the other, all moved rows were rewritten in one turn.

**Fix.** `ParentSteps` lists and rewrites those rows in slices, as it steps children, and can stop after each slice. No verdict depends on grouping, which `StorageIsInvisibleTest` checks.

**Test.** `DoubtInTurnsTest.andTheEventOfASecondKindOfParent`.

**Left.** The cost itself, which delays only that rule. `GroupGuardsTest.norDoesOneThatSetsThem` is expected to fail: 100 events of a parent with 1,000 children take 100,000 steps.
