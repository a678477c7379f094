# N8500: a gap counted as a rule's first event, and ended its past early

State: fixed

**Found by** a model that read the fix of [N5200](N5200-first-day-blames-the-past.md). The simulator then showed it.

**How it showed.** A rule was applied, and a trial post of one of its types was refused. When the application began to emit, 40 s later, its refund of an old charge was a violation. So it was if the trial came before the rule.

**Cause.** A lane kept one time for each type, its first use. That gives later rules a past, for which a gap must count. It also ended the past of earlier rules, for which a gap must not.

**Fix.** From level 4 a lane also logs the first event of each type whose first use was a gap (`TypeUses`). Only a record that is accepted, or that its emitter says it has dropped, sends the notice. A change of rules asks for the same.
Lost entries and a restore no longer count as first events either. In a restored cluster they had done so for every type, for good.

It can only lengthen a past, and only until the rule has had an event, so it loses no violation of events that the cluster has seen.

**Test.** `FirstDayTest.aRefusedTrialPostIsNoFirstEvent`. All four cases failed before.

**Cost.** One more note for each type, at most.

**Left.** A trial post that is accepted cannot be told from the application's first event. And a source of the rule's types that is silent or overdue just as the rule is applied counts as having begun, since it may still bring an earlier event.
