# N2927: the example's alert lacks the amount that was held

State: fixed

**Found by** a tester, which is a model, at commit c0e276ff. It has no script.

Seen in a real browser, on three nodes with `examples/tallyfin.rules`.

**Steps.** Hold 1200, capture 1500, and open the alert.

**Expected.** Both amounts.

**Got.** Only 1500. `show held` in the example mends it.

**Cause.** The example had no `show held`.

**Fix.** It has. That makes a new version of the rule.

**Test.** `ConsoleTruthTest.theExamplesAlertHasBothAmounts`, in Chromium on real nodes. It failed before the fix.
