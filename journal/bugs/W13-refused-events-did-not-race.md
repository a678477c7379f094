# W13: the events of a refused post were left out of races

State: fixed

**Found by** a model, on real processes.

**How it showed.** Two sources gave their own times, right to 50 ms. A `capture` was stamped 20 ms after its deadline, and its post got a 400. The timeout was a violation, and was then withdrawn.
If it was stamped 130 ms after, the violation was true, and was withdrawn all the same.

**Cause.** A refused event is logged as a late one, so that it does not count twice if it is sent again. The search for races skipped every late event, since most are placed after their own times. And a late event whose bound
reached before its place was news, which withdraws with a margin of 50 ms or more. But the lane had held its frontier for this one, so nothing had been judged without it. An event that is refused for a time from the future went the same way.

**Fix.** A late event that keeps its own time races. The lane logs whether any of its bound had been judged, and only then is it news. The engine cannot tell that by itself, since its stretches differ between twins.

**Rejected.** Logging it as a drop. A drop certainly happened, so a post that is mended later would break `at most once`.

**Tests.** `PostedTimesTest.aRefusedEventRacesWithADeadlineAndWithdrawsNothing`, whose four cases fail without the fix. `GapsInRacesPropertyTest` also runs its drops as refusals.

**Cost.** One flag in the lane's entry.
