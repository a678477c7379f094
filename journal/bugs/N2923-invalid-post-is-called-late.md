# N2923: an invalid post is called late

State: fixed

**Found by** a tester, which is a model, at commit c0e276ff. It has no script.

Seen in a real browser, on three nodes with `examples/tallyfin.rules`.

**Steps.** Close an account. Post its `reopen` with a capture whose amount is text, which gets 400. Post a hold, and open the suspect.

**Expected.** The post was refused as invalid.

**Got.** "Refused as late", and the cause `late`.

**Cause.** The engine called every refused event late.

**Fix.** That of [N2415](N2415-refused-posts-and-planned-restarts.md), from level 2 on.

**Test.** `ConsoleTruthTest.anInvalidPostIsNotCalledLate`, in Chromium on real nodes. It was written after the fix.
