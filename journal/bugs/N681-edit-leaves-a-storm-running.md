# N681: `apply` said that a changed rule's instances are forgotten, while its storm went on

State: fixed

**Found by** a model that corrected `after 1ms fail -> open` to `after 1m` with a plain `rules apply`. One live key then gave 9,787 `edit:` suspects in 10 s.
`apply` had said that instances "are forgotten when they enter their state again".

**Cause.** The instance lingers, with the old text's timer, because the new text may hold its key for ever. That is as documented, and no verdict is wrong. The message left lingering out.

**First fix.** The message says that instances may linger and give suspects, and names `--fresh`. The manual says how to end a storm. With `--fresh`, the same run gave no verdict from 2 s after the edit on.

**Option not built.** Only one suspect for a lingering timer that enters its own state again. That would break the promise that every step which breaks both texts is at least a suspect.

**Second fix.** `apply` refuses a plain edit after which a repeating timer would linger, and fail more often than any repeating timer of the new text (`RepeatingTimers`). The message names `--fresh`.
An edit that keeps the pace is let through, since there the lingering timer is all that goes on telling of a silent key. To refuse every edit of such a rule would have been simpler, and a limit such as 1 s would have been arbitrary.

Reading showed that a cycle of two timers, such as `after 1ms fail -> rest` and `after 1ms -> open`, ran on under the old text even with `--fresh`. Its failing line now starts a round, as an arrow to the same state does.

**Tests.** `RuleChangeOptionsTest`, `RepeatingTimersTest`, and `EditsThatNeedFreshTest.anEditThatSlowsARepeatingTimerIsRefusedAndWithFreshEndsIt`.

**Cost.** To slow or remove a reminder needs `--fresh`.

**Limits.** A timer in a state that a child can be in runs on under the old text after any edit, so only removal ends its storm. Paces are compared by each text's fastest cycle, without guards,
and a computed deadline counts as 1 s. In each case the verdicts are right.
