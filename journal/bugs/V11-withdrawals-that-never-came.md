# V11: a false violation was never withdrawn

State: partly fixed

**Found by** models, in reviews of the cluster and the engine, by trying the documented limits, and by testing rule changes and connectors.

**How it showed.** A newcomer's late event should withdraw what it averts. It did not in five cases.

| Case | Cause | Now |
|---|---|---|
| A hot key is cut across shards | Only the first shard searched the log, perhaps before the others had stored their violations | Each searches, and the log keeps one of each ID |
| The rule was changed with `--fresh` | The new text ignored the event, and the old one had retired | The news is passed on if the rule had an earlier text |
| The rule was renamed | A rename is a removal, so nothing got the event | A late event, or a gap that is announced late, also goes to the versions that have stopped since its time |
| Another event has a bound over 50 ms | No verdict keeps the bounds of its evidence | The worst bound that the shard has met since stands for them |
| The binding also had a dropped event | `Aversion` trusts the row's evidence, which the drop had made untrue | The evidence shows the drop, and then only the failing step is trusted |

**Tests.** `SplitKeyWithdrawalTest`, `WithdrawalTest`, `WithdrawalHolesTest`.

**Not used.** Allowing a whole second in place of 50 ms would withdraw true violations near every late event.

**Cost.** After an event with a large bound, any late event of that shard may withdraw a true violation that is up to that much earlier. So this depends on how shards are cut.

A version that has stopped has forgotten its gaps. So the late events of a source that it had waited for may withdraw a true violation of it.

**Left.** The evidence does not show a drop whose effect had ended by the failure, nor a gap. If a late event matters only in the history with that drop, the violation stands.
`WithdrawalTest.aLateEventWithdrawsWhatItAvertsAfterADropWhoseEffectHadEnded` is marked as expected to fail. Neither the row nor the violation remembers the drop by then. Two fixes were
considered and not built. Finding the drop's own verdict means reading the log from the start of the key's life, for each late event. Distrusting all evidence after any drop on the shard would withdraw true violations.
