# N1327: a late event withdrew a violation of its key from up to 3 s before it

State: fixed

**Found by** seed 142000118 of the simulator, at `6127dcb5`. A true violation at 8.67 s became a suspect, for a newcomer's late event of the same key at 9.99 s.

**Cause.** Verdicts keep no error bounds. So `LateBounds` keeps, for each rule, the stretches by which steps with wide bounds may have come after their stamps, and it joins those that overlap.
Here timers that restart themselves every 250 ms had bounds of 0.54 s. Their stretches joined into one of 27 s. The late event then reached back by the most that any step can, which is 3 s.

It takes a late event, the same key, and seconds in which some step of the rule always has a wide bound.

**Fix.** Stretches are kept by their length, in grades that double, and a grade reaches back no further than its own length. The sieve joins only stretches of one grade, so nothing depends on the size of its passes.
A snapshot lists a rule once for each grade, the longest first, so older ones are read as before.

**Test.** `LateEventsInRacesTest.butOnlyByOneBoundHoweverManyFollowEachOther`, and the seed.

A violation has since got [its own bound](N5602-withdrawn-just-before-a-gap.md), so that of another key no longer counts.
