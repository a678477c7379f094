# N3992: after 33 gaps, a late event no longer withdraws a false violation

State: fixed

**Found by** a tester, which is a model, with `finds/dismissals/joined_gaps_stop_a_withdrawal.py`. A source overflows, and later
again in 40 pieces. An event of that source's name from between the two is refused as late, and the violation that it would
have prevented stands. With 20 pieces it is withdrawn.

**Cause.** Past 32 closed gaps, `Timeline.mergeOldest` joins the oldest two, with the time between, which was
judged as exact. `Tracker.isSurprisedBy` takes `closedCovers` as proof that this time was judged under a gap.

`bequeath` widens a gap in the same way, when an overflow before it is dismissed.

**Fix.** At level 2, a gap that was joined or widened counts in `closedCovers` only for a gap that is one of its parts. A widened gap lists itself as its one part.

**Test.** `TimelineTest.theTimeBetweenJoinedGapsWasNotJudgedUnderAGap` and `DismissalsReachTest.aLateEventBetweenADismissedOverflowAndALaterGapWithdraws` failed before their fixes.
The script and its control pass.

**Cost.** A late event inside one of the parts now counts as news too, and may withdraw a true violation.
