# N5250: a rule that is suspended from its start throws, also while it is abandoned

State: fixed

**Found by** seeds 8300500008 and 8300500271 of the simulator, 2 of 300.

**How it showed.** A `NullPointerException` in `Commutation.sumTarget`. The shard blamed the rule, and threw the same again while it abandoned it. That was outside any rule's work, so the copy loaded its state for ever, and so did its twin.

**Cause.** The rule's text had nothing to do with it. A suspension was recorded for a name that no file had, as when it loses a race with the rule's removal. A later change added the rule.
`Linker` made its version and stopped it in that one change, before it connected routes. So `RuleVersion.route` was null. While the change had no time yet, the version ran along with the others, and the analysis of races asked for its routes.

Abandoning then built the analyses of races and of gaps, only to clear one and to report through the other.

**Fix.**

- Every version has a route for each trigger. Those of a version that never ran are connected to no event type.
- Abandoning analyses nothing. `GivenUpRules` keeps the endless gap, after the end of what 0.3.0 reads of a snapshot.

Making no version at all would be simpler. So would connecting it like any other. But the first shifts the indexes of later versions and the second those of event types, and stored changes and checkpoints hold both.

**Test.** `SuspendedRuleTest.oneThatIsSuspendedFromItsStartHarmsNothing`, with and without a look-up, and `AbandoningTest`. All threw without the fix. A first version of the former passed without it: events must flow while the change waits for its time. Both seeds are in `seeds.csv`. The oracle had the same blind spot, and now knows a rule that never ran. Seed 8300500008 goes on to a needless guess of the time (N1323).

**Cost.** A node of 0.3.0 that loads a checkpoint of 0.4.0 leaves an abandoned rule's gap out of `inspect`. The gap's verdict and `status` are the same.

**Left.** By reading, `ChainKinds` analyses every rule that shares a key with the one at work. So if another bug made that analysis throw, a sound rule could be blamed before the right one. No such bug is known.
