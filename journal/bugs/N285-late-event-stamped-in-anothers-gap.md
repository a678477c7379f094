# N285: a late event in another source's gap withdrew nothing, though its bound reached outside

State: fixed

**Found by** a model that tested the fix of [N204](N204-late-events-own-bound.md) on real processes.

**How it showed.** A source of `unlock` fell silent just after an `open` had failed. A newcomer's late `unlock` was stamped inside that gap, with a bound that reached before the `open`. The violation stood.

**Cause.** Whether a gap had allowed for a late event was asked of its stamp alone.

**Fix.** It is asked of its whole bound, unless the gap is its own source's, which had promised the time before.

**Test.** `LateEventsInRacesTest.anotherSourcesGapStandsForItOnlyIfThatHoldsAllOfItsBound`, which fails without the fix.

**Cost.** None.
