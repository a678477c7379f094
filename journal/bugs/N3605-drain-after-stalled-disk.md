# N3605: with kept events on, a drain hangs after the node's disk has stalled

State: open

**Found by** a tester, which is a model, at commit f42c316b, with `finds/stores/drain_hangs_after_a_slow_disk.py`. This is its account. No fix has been merged.

`drain_hangs_after_a_slow_disk.py`. **Hang. One ordinary fault.** **Seen once. Neither `control` nor `unkept` has run.**

After a stall of 25 s, `status` lists no waits. `node drain` has not ended after 60 s, and the only wait is "is draining".
**Likely cause.** A `LogActor` stops while its `KeptWriter` has a sync outstanding, the callback never runs, and `Keeping.busyWriters` stays above 0.
So `EventKeeper.isLeaving` is never true. **Fix.** Give the count back when the actor stops. **Elsewhere.** `Departure` waits on the same count.
