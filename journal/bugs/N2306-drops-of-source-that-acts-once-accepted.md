# N2306: a source that acts once accepted can close with drops that are no gap

State: open

**Found by** a tester, which is a model, at commit c0e276ff, with `finds/emitters/acts_once_accepted_drops_without_gap.py`. This is its account. No fix has been merged.

`acts_once_accepted_drops_without_gap.py`. **False alert. One ordinary fault, with an overflow past `knownDrops`.** Runs: 3 of 3.

A job's last events are `DROPPED`. It waits for `close(limit)`, gets `WITH_GAPS`, and acts. No gap has their type, and all 10 orders are violations. A
`flush` that is waiting in another thread gets the same answer at the close (read only).

**Cause, confirmed by a patch.** A closed ring reports its blind stretch only as `UNKNOWN_TAIL`, and `SourceGaps.closeUnknown` makes no gap for such a source.

**Fix.** In `SourceRegistry.close`, always make the gap for `UNKNOWN_TAIL` from a live source.
