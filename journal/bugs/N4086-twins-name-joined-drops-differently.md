# N4086: twins can give a suspect's joined drops different IDs

State: fixed

**Found by** seed 8000000353 of the simulator.

**How it showed.** Two copies published the same suspect, and its third gap, which stands for the rest of the drops, had another ID in each. A dismissal of the stored ID would have ended the doubt on one twin only.

**Cause.** The look-up in that rule was a false lead: the drops were a window's. Logging each join on both twins showed the same inputs, and one ID with 5 parts on one twin and 2 on the other.
`WindowDoubt` stores its drops without their parts. A second drop in one second is skipped if that second is among the parts, and is joined again if not. So the ID depended on whether the binding had been stored between the two drops, which follows how input is cut into stretches.

**Fix.** A window's drops never have parts, stored or not (`RuleGaps.withDrop`).

The other way was to store the parts. Dismissing each second's gap would then end the joined one, as it does for instances. But that needs a new format, and a twin of 0.3.0, which nearly always stores between two drops, would then differ nearly always. With the fix it nearly always agrees.

**Test.** `WindowScenariosTest.aSuspectNamesTheSameDropsHoweverTheLogIsCut`, which failed without the fix, and the seed.

**Cost.** None beyond 0.3.0: to end a window's doubt about more than three seconds of drops, dismiss the ID that the suspect names, or all gaps.
