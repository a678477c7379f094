# N4085: a look-up at the edge of a gap stays a suspect though the gap held nothing

State: fixed

**Found by** seeds 8000001103 and 8000001434 of the simulator, once its oracle [demanded violations of such rules again](../checks-restored.md).

**How it shows.** A failure is certain, and its source's gap is dismissed or proves empty. It stays a `look-up:` suspect. No verdict is false, and none is missing.

**Cause.** In the first seed the event is 7 ms before a gap's start. A violation could be held back only by a gap that had been placed. So doubt that reached a match through an error bound was filed under `unsure`, as a race is, and the gap's end released nothing.

**Fix.** A gap that is placed within the failure's own bound now holds it back, as it does for the rule's own events. Until that gap has been placed, the end of another releases nothing (`Edges.awaitsGap`).

**Test.** `LookupScenariosTest.aGapThatStartsWithinAnAskingEventsBoundHoldsItsViolationBack` failed before. Both seeds pass, and have no excuse now. The second was never traced.

**Left.** If the gap starts only within the bound of another event of the binding, after the failure has surely happened, that is still filed under `unsure`.
