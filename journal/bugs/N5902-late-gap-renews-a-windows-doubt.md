# N5902: after a late gap in a rule that windows steer, twins can differ on a suspect

State: open

**Found by** looking for the cause of [N5900](N5900-late-gap-renews-an-ended-mark.md) in windows. Random slices with late news did not show it in 392 seeds of each kind of rule.

**How it shows.** A window's range leaves a step open, and that doubt times out. Then a gap is told that reaches back into it. A later failure is a violation if the log came in small entries, and a suspect if it came in one. The violation is true.

**Cause.** Hidden steps renew the doubt. It is forgotten only when the rule's cut moves, so the gap renews it if it is still stored.

**Fix.** None yet.

| Option | Why it is not taken |
|---|---|
| Remove what has ended before each gap, as look-ups do | A stretch's windows are read ahead of its steps, and a notice comes in its middle. Both the stored entry and the one on the heap must change, and the heap's may be thrown away |
| Let a gap renew only the doubt that lasted until its place | Unsound. A silent source's overflow is told late, and then its open gap ends. The overflow must go on renewing what that gap had renewed |
| Do that only for a gap that left every binding in any state | Sound by reasoning, and the likely fix. The timeline must then store which gaps did |

**Test.** `WindowScenariosTest.aLateGapGivesTheSameVerdictHoweverTheLogIsCut` is expected to fail.
