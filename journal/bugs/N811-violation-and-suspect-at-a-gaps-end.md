# N811: a step at the very end of a `clock` gap is both a violation and a suspect

State: fixed

**Found by** a search of 120 seeds with faults of clocks and sources, which was for [N745](N745-a-stale-clock-refuses-a-tag.md).

**How it showed.** Seed 745055 broke `SAME_VERDICT_EVERYWHERE`. One twin called a step a violation and the other a suspect, and both were stored. The violation was true.

**Cause.** A bound over 1 s is a gap, but the event still went to the shards with a bound of 1 s. That can reach behind the frontier, which no other bound may. A twin that replayed from an older
checkpoint had an earlier event of the slice in the same stretch, and found a race with it. The other had judged that event long before, and found none. A gap that meets a race makes a suspect.

**Wrong guess.** That the suspect was released as its gap ended. The step lay at the gap's end only because it was its source's last.

**Fix.** A bound that the lane has made a gap gives its event no race on that side (`EntryRouter.racingNs`). The gap already allows for every place that the event may have had, so the 1 s added nothing true.
It also ends one of the ways in which the engine knew less than the scout ([V23](V23-violation-or-suspect-by-chance.md)), and one bad clock no longer widens the search for races of a whole shard.

**Cost.** Dismissing such a gap now releases a violation that only the moved event's race had kept a suspect. That is what a dismissal says.

**Rejected.** Never sparing a step that fails in every state. That would mend this seed, but the twins' races would still differ, as seed 745290 showed by their digests.

**Tests.** `ScoutAndClockGapTest.alsoIfTheGapHasAnEventOfTheSameBinding` fails without the fix. Seeds 745055 and 745068 had come to pass with other histories, so the fix was also put into the commit at which they failed,
in a way that changes no message. Both then passed. They and 91002578 are in `seeds.csv` with no excuse.
