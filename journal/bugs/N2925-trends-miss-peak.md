# N2925: trends miss a peak of events

State: open

**Found by** a tester, which is a model, at commit c0e276ff. It has no script. This is its account. No fix has been merged.

Seen in a real browser, on three nodes with `examples/tallyfin.rules`.

**Steps.** Suspend another rule, post 500 events at once, and open the trends.

**Expected.** The peak, or "at least".

**Got.** "most 0.1" events a second. A sample is lost, in 2 tries of 2.

**Suspected cause.** Not traced.
