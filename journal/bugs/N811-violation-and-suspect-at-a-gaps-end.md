# N811: a step at the very end of a `clock` gap is both a violation and a suspect

State: open

**Found by** a search of 120 seeds with faults of clocks and sources, which was for [N745](N745-a-stale-clock-refuses-a-tag.md). The seed fails in the same way without that fix.

**How it showed.** Seed 745055 breaks `SAME_VERDICT_EVERYWHERE`. A line that fails whatever came before has a violation and a suspect for one step, and both are stored. One of the suspect's `clock` gaps ends at the step's own time.
The seed keeps every other invariant, so the violation is true.

**Cause.** Not traced. One guess is that the suspect was released as a violation when its gap ended, which the check takes for a violation that was decided at once.

**Test.** That seed is in `seeds.csv`, with the faults of the search.
