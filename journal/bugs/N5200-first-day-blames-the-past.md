# N5200: on a cluster's first day, a refund of last week's charge was a violation

State: fixed

**Found by** a model that adopted Slicewatch for a small shop, by the manual.

**How it showed.** Rules are applied first, as the manual says, and the applications then begin to emit. Under `refunded only after charged within 90d`, each refund of a charge from
before that was a violation. The README promised a suspect.

**Cause.** A new rule's past was a gap only for the event types that the cluster had accepted. That takes the cluster to be as old as the applications.

**Fix.** From level 3 the leader stores "every type" as the past of a change, unless the cluster was founded with `--no-past` or `SLICEWATCH_NO_PAST=1`. That covers added, changed and resumed rules,
and `--dry-run`. [The journal](../past-of-new-rules.md) has the options.

My first version missed a cluster of one node. It has no lanes to give a change a time, so the change took effect at the beginning of time, and its gap had ended long ago. Such a cluster now answers 503 to a change that has a past.

**Test.** `FirstDayTest`, and `UpAndNodeTest.byDefaultTheFirstRulesHaveAPastAndWaitForASecondNode`. `TutorialTest`, `TeamsTest` and `DemoTest` run without the variable, which all other tests have.

**Cost.** The first rules of a cluster give suspects for as long as they remember, unless their keys are `new key`. A cluster that is upgraded has no way to state `--no-past`, so there only `--fresh` avoids that.

**An application that begins days later.** The gap ended when the rule took effect, so its first refunds were violations again. From level 4, a rule none of whose types had been accepted has a past until its first event.
`FirstDayTest.thePastLastsUntilTheFirstEventIfApplicationsBeginLater` shows that. [The journal](../past-of-new-rules.md#when-the-past-ends) has the design, and why a type that begins after the rule's others cannot be told from a rare one.

**The first event to arrive need not be the earliest.** A model that read this fix saw that a lane logged its notice only once, so an earlier event that was still on time was judged with no past. `FirstDayTest.itEndsAtTheEarliestEventThoughALaterOneReachesTheLaneFirst`
showed that false violation. A lane now logs another notice for each earlier event that shards have yet to pass.
