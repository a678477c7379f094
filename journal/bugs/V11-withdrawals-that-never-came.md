# V11: a false violation was never withdrawn

State: partly fixed

**Found by** models, in reviews of the cluster and the engine, by trying the documented limits, and by testing rule changes and connectors.

**How it showed.** A newcomer's late event should withdraw what it averts. It did not in five cases.

| Case | Cause | Now |
|---|---|---|
| A hot key is cut across shards | Only the first shard searched the log, perhaps before the others had stored their violations | Each searches, and the log keeps one of each ID |
| The rule was changed with `--fresh` | The new text ignored the event, and the old one had retired | The news is passed on if the rule had an earlier text |
| The rule was renamed | A rename is a removal, so nothing gets the event | Open |
| Another event has a bound over 50 ms | No verdict keeps the bounds of its evidence | Open |
| The binding also had a dropped event | `Aversion` trusts the row's evidence, which the drop had made untrue | Open |

**Tests.** `SplitKeyWithdrawalTest`, `WithdrawalTest.aLateEventWithdrawsAlsoAfterAFreshEdit`. The open cases are known bugs in `WithdrawalHolesTest` and `WithdrawalTest`.

**Not used.** Allowing a whole second in place of 50 ms would withdraw true violations near every late event.

**Left.** The three open cases. The last two need a verdict to keep more: its steps' bounds, and whether drops bore on it.
