# N1327: a late event withdraws a violation of its key from up to 3 s before it

State: open

**Found by** seed 142000118 of the simulator, at `6127dcb5`. A true violation at 8.67 s became a suspect, for a newcomer's late event of the same key at 9.99 s.

**Cause.** Verdicts keep no error bounds. So `LateBounds` keeps, for each rule, the stretches by which steps with wide bounds may have come after their stamps, and it joins those that overlap.
Here timers that restart themselves every 250 ms had bounds of 0.54 s. Their stretches joined into one of 27 s. The late event then reached back by the most that any step can, which is 3 s.

It takes a late event, the same key, and seconds in which some step of the rule always has a wide bound.

**Not built.** Keeping stretches apart by their width would limit the reach to about 0.54 s. The sieve joins them before it reports them, so it must change too, or withdrawals would depend on the size of its passes.

**Test.** The seed is in `seeds.csv`, where it is expected to break `NO_NEEDLESS_DOUBT`.
