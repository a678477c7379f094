# N3992: after 33 gaps, a late event no longer withdraws a false violation

State: open

**Found by** a tester, which is a model, with `finds/dismissals/joined_gaps_stop_a_withdrawal.py`. A source overflows, and later
again in 40 pieces. An event of that source's name from between the two is refused as late, and the violation that it would
have prevented stands. With 20 pieces it is withdrawn.

**Cause**, from reading. Past 32 closed gaps, `Timeline.mergeOldest` joins the oldest two, with the time between, which was
judged as exact. `Tracker.isSurprisedBy` takes `closedCovers` as proof that this time was judged under a gap.

**Fix.** Not tried. A joined gap must not count in `closedCovers`.

**Test.** The script, in `finds/open.txt`.

**Left.** All of it. Also, not shown: `bequeath` widens a gap too, and keeps its ID.
