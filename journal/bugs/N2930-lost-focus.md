# N2930: submitting a look-up drops the focus

State: fixed

**Found by** a tester, which is a model, at commit c0e276ff. It has no script.

Seen in a real browser, on three nodes with `examples/tallyfin.rules`.

**Steps.** Submit Look up with Enter.

**Expected.** The focus stays in the field.

**Got.** It drops to the page.

**Cause.** A look-up changes the address, which draws the page anew.

**Fix.** The new form gives the focus to the same control, with the caret at the end.

**Test.** `ConsoleTruthTest.aLookUpKeepsTheFocus`, in Chromium on real nodes. It failed before the fix.
