# N8802: a first event that a failover lost could end a rule's past

State: fixed

**Found by** a model that read the fix of [N8500](N8500-a-gap-counts-as-the-first-event.md). A scripted lane then showed it.

**How it showed.** A rule was added while a type's first event was on its way to the lane's disks. The lane reported that type as used, and a failover lost the event. If it is not sent again, the rule's past has ended with no event,
and a later refund of an old charge is a false violation. That last step was not run.

**Cause.** `ChangeMarks` reported from the draft, since an event that the lane took before it knew the change's time has no notice to end the past.

**Fix.** It reports what is committed, and waits while the draft has a first event that is not. Each commit asks again, and a lane has a bounded number of types.

**Test.** `LaneTest.butNotOneThatAFailoverLoses` failed before.

**Cost.** One commit's time for such a change.
