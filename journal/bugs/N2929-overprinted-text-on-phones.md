# N2929: a label overprints its value at phone width

State: open

**Found by** a tester, which is a model, at commit c0e276ff. It has no script. This is its account. No fix has been merged.

Seen in a real browser, on three nodes with `examples/tallyfin.rules`.

**Steps.** Rules at phone width.

**Got.** "Steps a second" overprints its value.

**Suspected cause.** Not traced.
