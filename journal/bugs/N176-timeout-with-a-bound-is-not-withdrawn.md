# N176: a false timeout was never withdrawn if its trigger's bound was over 50 ms

State: fixed

**Found by** a model that tested the fix of [N135](N135-a-bound-elsewhere-withdraws.md) on real nodes.

**How it showed.** A hold with a bound of 800 ms timed out. A newcomer's late capture, stamped 500 ms after the deadline, may have been in time. The violation stood.

**Cause.** A late event was widened by the bounds that the shard had met since a second before it, and the hold was a whole timer older. N135 had noted the deadline's bound, but only used it to narrow that span.

**Fix.** It also widens it.

**Test.** `WithdrawalHolesTest.orWithADeadlineWhoseBoundIs`, which fails without the fix.

**Cost.** For times before an upgrade, and before a rule's last 128 large bounds, a late event may withdraw a violation of its slice that is up to a second earlier.

**Not followed up.** The tester also saw such a timeout stand where its timer counts `since` a state whose step the row no longer remembers. That was not isolated, or run again after this fix.
