# N2923: an invalid post is called late

State: open

**Found by** a tester, which is a model, at commit c0e276ff. It has no script. This is its account. No fix has been merged.

Seen in a real browser, on three nodes with `examples/tallyfin.rules`.

**Steps.** Close an account. Post its `reopen` with a capture whose amount is text, which gets 400. Post a hold, and open the suspect.

**Expected.** The post was refused as invalid.

**Got.** "Refused as late", and the cause `late`.

**Suspected cause.** Probably that of N2415: `RefusedPosts.logKeys` logs a `RefusedEvent`, which has no reason.
