# N5500: `status` gave the lag of the leading rule as the cluster's

State: fixed

**Found by** a model that ran a fault test on starved cores. Release 0.3.0 has it too.

`status` said `lag_ms` 491 and listed no wait, while its own `rules` were up to 153 s behind. A script that waited for a low lag listed the alerts too early.

**Cause.** A copy's lag is that of its leading rule, and the cluster's was that of its slowest range. So one rule with little to do hid all the others. A late rule became a wait only while it was in a storm.

**Fix.** The cluster's lag is that of its slowest rule or range. Suspended rules do not count. If nothing else is waited for, a rule that is over 10 s behind is a wait, unless it waits for a source.
A source is named for that only if it explains at least half of the rule's lag. Posted types are always kept a little behind, so a starved rule of such a type would have blamed its source.

**Test.** `ReportedLagsTest.theClusterIsAsFarBehindAsItsSlowestRuleAndSaysWhichThatIs`, the two cases after it, and `FrontiersTest`. They take the figures above. The starved run was not repeated.

**Cost.** A source's stated delay, a silent source and a rule in a storm now all show in the cluster's lag, as they did in their rules'. So do they in the lag that `bench` reports. A shard's row still has the lag of its leading rule, which tells a slow node from a slow rule.
