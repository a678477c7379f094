# N2310: the agent takes another monotonic clock for its own

State: open

**Found by** a tester, which is a model, at commit c0e276ff, with `finds/emitters/agent_trusts_another_monotonic_clock.py`. This is its account. No fix has been merged.

`agent_trusts_another_monotonic_clock.py`, also with `behind`. **False alert and missing alert, with no gap. A time namespace, and one ordinary fault.**
Runs: 6 of 6.

If the application's container has a shifted monotonic clock, each event is dated when the agent reads it, or when it last looked, with a narrow bound. That is
wrong by up to 0.2 s always, and by the whole length of any pause or outage. `wait_until_watched` is true. W26 mended this only for nodes.

**Cause, read.** `BatchDraft.addEvent` clamps an impossible moment and then believes it.

**Fix.** Put `/proc/self/timens_offsets` in `source.json` and correct by it. At the least, make a moment after `readNs` a `clock` gap. `Sealer.isOfAnotherClock` sees only
clocks that are ahead.
