# N135: a large bound anywhere in a shard withdrew true violations

State: fixed

**Found by** a model, with fresh seeds of the simulator: 70000299 and 70001404, two in about 1,500.

**How it showed.** A violation was withdrawn for a newcomer's late event that happened a whole second after it, with both clocks good to 2 ms.

**Cause.** The fix of [V11](V11-withdrawals-that-never-came.md) widened a late event by the worst bound that the shard had met since, of any rule, and on both sides. One tag from the future, seconds later, was enough.

**Fix.** The wide span still decides how the late event may lie among a violation's evidence. But a violation that is stamped before the late event is looked at only if a step of its rule may truly have come that late.
`Overhangs` keeps those stretches: of events whose late bound is over 50 ms, and of failing deadlines whose instance has such a bound. A tag widens only an event's early bound, and so adds none.

**What was dropped, on paper.** Noting only the failing steps is not enough. A failure is a violation also if another order fails at an event that races with it, and that may be the one with the bound.

**Test.** `WithdrawalHolesTest.suchABoundElsewhereWithdrawsNoViolationThatCameBeforeTheLateEvent`, which fails without the fix.

**Cost.** Up to 128 stretches for each rule. The gaps in a snapshot have format 4, and the late news in a checkpoint 102. Both read the old ones, and all time before an upgrade counts as such a stretch.

**What remains by design.** A deadline's bound is kept without its side. So a timeout that a lifted event started still lets a late event reach back, for that rule and that second.
