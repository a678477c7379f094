# N8404: a search for violations to withdraw read those of every rule

State: fixed

**Found by** seed 14000810092 with `--crowded`, which broke `RECOVERS_FROM_OVERLOAD`: it was 45 s behind a minute after a surge of 4 s.

**Cause.** The surge made some posts late. Each copy then searched the verdict log, and was sent every batch of its range from the start of a run of up to 2 MiB: other rules' too, and older ones.
In the 40 s after the surge one copy got 2 MB of those, against 0.4 MB of input. Simulated nodes are about a thousand times slower than real ones, so a real cluster needs a storm of another rule to show it. That was not tried.

**Fix.** From level 4 on, a search names its rules and its time, in `VerdictMessage.ReadRules`. The log leaves out the other batches, which the search would have passed over anyway.

**Result.** That seed falls 9 s behind, and has caught up 11 s after the surge.

**Test.** `WithdrawalsTest.norThoseOfOtherRulesOrFromBeforeTheLateEvent` failed before, as did the seed.
