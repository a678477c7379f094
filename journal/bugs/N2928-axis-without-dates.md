# N2928: the axis of a day's trends has no dates

State: open

**Found by** a tester, which is a model, at commit c0e276ff. It has no script. This is its account. No fix has been merged.

Seen in a real browser, on three nodes with `examples/tallyfin.rules`.

**Steps.** Trends, "The last day".

**Expected.** Dates on the axis.

**Got.** The same time at both ends.

**Suspected cause.** Not traced.
