# N2305: `flushAsync` says `ACCEPTED` of a refused event

State: open

**Found by** a tester, which is a model, at commit c0e276ff, with `finds/emitters/flush_future_says_accepted_of_a_gap.py`. This is its account. No fix has been merged.

`flush_future_says_accepted_of_a_gap.py`, also with `retry`. **Wrong answer. Plain use.** Runs: 6 of 6.

- With two futures open on one thread, as in an event loop, the good event's says `WITH_GAPS` and the refused event's says `ACCEPTED`, about half the time.
- With `flushAsync().get(1, SECONDS)` in a retry loop, a future that timed out uses up the news. The application sees only `ACCEPTED`, though its
  one event was refused as late.

**Cause, read.** `Emitter.judge` moves the thread's count of reported gaps when a future completes, whether or not anyone reads it, and by totals
that include later events.

**Fix.** Compare with the count as it was when the flush was asked for, so that every open future hears of the gap.
