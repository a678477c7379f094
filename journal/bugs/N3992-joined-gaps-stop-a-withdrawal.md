# N3992: after 33 gaps, a late event no longer withdraws a false violation

State: partly fixed

**Found by** a tester, which is a model, with `finds/dismissals/joined_gaps_stop_a_withdrawal.py`. A source overflows, and later
again in 40 pieces. An event of that source's name from between the two is refused as late, and the violation that it would
have prevented stands. With 20 pieces it is withdrawn.

**Cause.** Past 32 closed gaps, `Timeline.mergeOldest` joins the oldest two, with the time between, which was
judged as exact. `Tracker.isSurprisedBy` takes `closedCovers` as proof that this time was judged under a gap.

**Fix.** At level 2, a joined gap counts in `closedCovers` only for a gap that is one of its parts.

**Test.** `TimelineTest.theTimeBetweenJoinedGapsWasNotJudgedUnderAGap` failed before the fix.
The script and its control pass.

**Cost.** A late event inside one of the parts now counts as news too, and may withdraw a true violation.

**Left.** From reading, with no test and no fix tried: `bequeath` widens a gap too, and keeps its ID.
