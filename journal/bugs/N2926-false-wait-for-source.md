# N2926: the console says that every rule waits for a source

State: open

**Found by** a tester, which is a model, at commit c0e276ff. It has no script. This is its account. No fix has been merged.

Seen in a real browser, on three nodes with `examples/tallyfin.rules`.

**Steps.** After the late post of N2924, which had `max_delay_ms=100`, open Rules.

**Expected.** No warning, since the lag is under 1 s.

**Got.** For minutes every rule "waits for a source", while Cluster lists no wait and no source. The trigger was not isolated.

**Suspected cause.** Not traced.
