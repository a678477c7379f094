# N8500: a gap counted as a rule's first event, and ended its past early

State: fixed

**Found by** a model that read the fix of [N5200](N5200-first-day-blames-the-past.md). The simulator then showed it.

**How it showed.** A rule was applied, and a trial post of one of its types was refused. When the application began to emit, 40 s later, its refund of an old charge was a violation. So it was if the trial came before the rule.

**Cause.** A lane kept one time for each type, its first use. That gives later rules a past, for which a gap must count. It also ended the past of earlier rules, for which a gap must not.

**Fix.** From level 4 a lane also logs the first event of each type whose first use was a gap (`TypeUses`). Only a record that is accepted, or that its emitter says it has dropped, sends the notice. A change of rules asks for the same.
Lost entries and a restore no longer count as first events either. In a restored cluster they had done so for every type, for good.

It can only lengthen a past, and only until the rule has had an event, so it loses no violation of events that the cluster has seen.

**The same mistake at a change of rules.** A lane also reported the types of every source that was silent or overdue, since it might still bring an earlier event. A bridge with a delay of over 2 s always is, and is awaited on all types unless it names its own.
So beside one, no rule's past lasted until its first event. Such types are no longer reported. If that earlier event does come, its notice is placed at the start of each rule that awaits it.

**Test.** `FirstDayTest.aRefusedTrialPostIsNoFirstEvent`, all four cases of which failed before, and `norIsASourceThatMayStillBringOne`, whose first did.

**Cost.** One more note for each type, at most.

**What cannot be told.** A trial post that is accepted is the application's first event, for all that the cluster can see.
