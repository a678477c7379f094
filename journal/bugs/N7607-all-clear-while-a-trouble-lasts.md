# N7607: destinations were told that all was well while a trouble got worse

State: fixed

**Found by** a tester, which is a model. One Java application froze. At 32 s Slack got the all-clear and PagerDuty a resolve, and at 42 s both were told again.

**Cause.** A trouble's ID was made from its wording. The old ID ended at once, and the new one had to last 9 s.

**Fix.** A trouble that has gone stays listed while a new one has yet to last, so the list cannot be empty while `status` has a wait that followed it. The ID also leaves out the rules held up, a source's state and a lag's outlook, which could alternate and so never last.

**Not used.** Keeping every trouble for 9 s after it has gone, which delays each true all-clear.

**What failed.** At first a node that lost its leader kept the leader's troubles, and so stood in at once with a stale list. `TroubleWatchTest` caught that.

**Test.** `TroubleWatchTest.aTroubleThatChangesItsIdIsReplacedWithNoAllClearBetween` and `norIsThereOneWhileItsIdChangesAtEveryLook`, and `FindingsTest`.

**Cost.** Those troubles have other IDs than in 0.4.0.
