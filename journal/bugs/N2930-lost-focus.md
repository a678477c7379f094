# N2930: submitting a look-up drops the focus

State: open

**Found by** a tester, which is a model, at commit c0e276ff. It has no script. This is its account. No fix has been merged.

Seen in a real browser, on three nodes with `examples/tallyfin.rules`.

**Steps.** Submit Look up with Enter.

**Expected.** The focus stays in the field.

**Got.** It drops to the page.

**Suspected cause.** Not traced.
