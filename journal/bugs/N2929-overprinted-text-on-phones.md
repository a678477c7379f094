# N2929: a label overprints its value at phone width

State: fixed

**Found by** a tester, which is a model, at commit c0e276ff. It has no script.

Seen in a real browser, on three nodes with `examples/tallyfin.rules`.

**Steps.** Rules at phone width.

**Got.** "Steps a second" overprints its value.

**Cause.** A cell with a number never wraps, and its label inherited that.

**Fix.** Labels wrap.

**Test.** `ConsoleTruthTest.onAPhoneALongLabelWraps`, in Chromium on real nodes. It failed before the fix.
