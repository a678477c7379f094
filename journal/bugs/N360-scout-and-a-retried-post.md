# N360: the scout took a retried post at its stamp, unless all of its rule's types were overdue

State: fixed

**Found by** a model, in the simulator's seed 91006337, which broke `SCOUT_AGREES`. It was not shown on real processes.

**How it showed.** `enter` was posted without times, and then a rule with `arm` and `enter` was added. A node paused, and an `enter` was stamped 0.1 s after the rule's deadline. It may have been a retry of one from
before the deadline, so it is a suspect. The scout reported a violation, and its claim kept the suspect out of the log.

**Cause.** The scout could not tell which types wait for posts. It guessed so when all of a rule's types were overdue, since a post has the lanes wait for the types that share a rule with it. They do not for a rule that
came later, or for a type that was awaited only on another rule's account. The guard also passed a binding whose instance had ended in the stall.

**Fix.** A lane's frontier names the earliest of its posted types, as `@posted` among the lagging ones. The scout leaves a failing event of an overdue type to the engine, unless one instance has stood still since then.
The old guess stays, for lanes of earlier releases.

**Test.** `ScoutAndClockGapTest.alsoInARuleWhoseOtherTypesAreNotAwaited`, which fails without it.

**Cost.** About 12 bytes in a frontier while posted types lag. Earlier releases take the name for a type that no rule uses. Some alerts on posted types wait for a stall to end.
