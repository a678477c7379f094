# V11: a false violation was never withdrawn

State: fixed

**Found by** models, in reviews of the cluster and the engine, by trying the documented limits, and by testing rule changes and connectors.

**How it showed.** A newcomer's late event should withdraw what it averts. It did not in five cases.

| Case | Cause | Now |
|---|---|---|
| A hot key is cut across shards | Only the first shard searched the log, perhaps before the others had stored their violations | Each searches, and the log keeps one of each ID |
| The rule was changed with `--fresh` | The new text ignored the event, and the old one had retired | The news is passed on if the rule had an earlier text |
| The rule was renamed | A rename is a removal, so nothing got the event | A late event, or a gap that is announced late, also goes to the versions that have stopped since its time |
| Another event has a bound over 50 ms | No verdict keeps the bounds of its evidence | The worst bound that the shard has met since stands for them |
| The binding also had a dropped event | `AvertingSearch` trusts the row's evidence, which the drop had made untrue | The evidence shows the drop, and then only the failing step is trusted |

**Tests.** `SplitKeyWithdrawalTest`, `WithdrawalTest`, `WithdrawalHolesTest`.

**Not used.** Allowing a whole second in place of 50 ms would withdraw true violations near every late event.

**Cost.** After an event with a large bound, any late event of that shard may withdraw a true violation that is up to that much earlier. So this depends on how shards are cut.

A version that has stopped has forgotten its gaps. So the late events of a source that it had waited for may withdraw a true violation of it.

## A late event that matters only after a drop or a gap

The evidence does not show a drop whose effect had ended by the failure, nor a gap. If a late event mattered only in the history with that loss, the violation stood.

**Fix.** The shard remembers what the violation cannot (`Sidetracks`): when the rule had any doubt, and the keys of its latest 1,000 drops. Late news says from when a drop of its slice, or a gap, may have led the
true instance away from the row. For a violation after that, `AvertingSearch` trusts the events of the evidence, but not their states ([N280](N280-two-late-events-withdraw-a-true-violation.md)). It does so too if the rule has had a race on that shard since, as the late event may have met what another order left. A late event counts as a drop, so two that avert only together are covered too.

**Not used.** Finding the drop's own verdict means reading the log from the start of the key's life, for each late event. Keeping 4,096 hashes of keys in the snapshot's head made that 98 KB. Keeping every key for a minute added a third to a drop's memory.

**Tests.** `WithdrawalTest.aLateEventWithdrawsWhatItAvertsAfterADropWhoseEffectHadEnded`, `...AfterAGap` and `aDropOfAnotherKeyCountsOnlyOnceItsKeyIsForgotten`, which fail without the fix. They also show that another key's drop, and a later gap, withdraw nothing.

**Cost.** Up to 100 KB for a rule that has had drops. A late event of a time when its rule had a gap, a race, or over 1,000 drops, or drops that are an hour old by then, may withdraw a true violation. Snapshots and late news have more fields.

## A late event that averts only another order's failure

A failure that races can be a violation because every other order fails too, but later. A late event between the two may avert the later one. It was after the violation's own bound, so nothing was withdrawn.
The search of [V4](V4-races-at-the-edges-of-gaps.md) found it twice in 480,000 cases.

**Fix.** A replay notes by which true time every order had failed (`SliceReplay.Matched`), and that counts as the violation's bound. After a race, late news may reach back 3 s where it reached back 1 s. A gap had the same hole: [N390](N390-gap-before-another-orders-failure.md).

**Not used.** Reaching back by the shard's worst bound after any race would withdraw true timeouts of keys that never raced.

**Tests.** `CoincidencesTest.aMissingEventMayAvertTheFailureThatAnotherOrderHasLater` and `alsoIfThatIsLaterThanAnyOneBound`, which fail without the fix, and `butNotOnceEveryOrderHasFailed`.

**Cost.** Such stretches are kept by rule, not by key. So another key's true violation inside one may be withdrawn by a late event of that key inside it. They count only if longer than 50 ms.
