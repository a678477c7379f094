# N2927: the example's alert lacks the amount that was held

State: open

**Found by** a tester, which is a model, at commit c0e276ff. It has no script. This is its account. No fix has been merged.

Seen in a real browser, on three nodes with `examples/tallyfin.rules`.

**Steps.** Hold 1200, capture 1500, and open the alert.

**Expected.** Both amounts.

**Got.** Only 1500. `show held` in the example mends it.

**Suspected cause.** The example has no `show held`.
