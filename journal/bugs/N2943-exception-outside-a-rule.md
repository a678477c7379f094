# N2943: an exception outside a rule's steps stopped both twins' nodes

State: fixed

**Found by** a model that reviewed the design, by reading. No trigger is known today, so the tests plant one.

**Cause.** [N91](N91-rule-that-throws.md) contained only a rule's own steps. A change of rules, a merge, a checkpoint, a report, `inspect` and a lane's routing were outside it. All follow from the logs, so one bug there would stop every node that took the work over, and at every start.

**Fix.** `Bugs` is the one boundary, and there are three ways to go on.

| Thrown in | Then |
|---|---|
| Anything that changes a copy's engine | The copy drops its state, and loads it again after 2 s. If the exception came from a rule's steps, the replay finds that rule as before |
| Reading a checkpoint, or a donor's state | That state counts as damaged, and the copy tries the next |
| `status`, `inspect` or a load report | That answer fails, and checking goes on. `inspect` asks the twin |
| Routing | The feed forgets its routers and that group's sessions, and tries again after 2 s |

A failed disk and data of a later release still stop the node. The simulator still fails on any such exception, unless a test says that it has planted one.

**Test.** `ThrowingRuleTest.aMistakeOutsideTheRulesStopsNoNodeAndLosesNothing`. Nothing plants an exception in the writing or reading of a checkpoint.

**Cost.** A bug that comes again at the same place still holds up checking there, until a mended release. But the nodes stay up, keep what they have accepted, and answer operators.
