# N5902: after a late gap in a rule that windows steer, twins could differ on a suspect

State: fixed

**Found by** looking for the cause of [N5900](N5900-late-gap-renews-an-ended-mark.md) in windows. Random slices with late news did not show it in 392 seeds of each kind of rule.

**How it showed.** A window's range leaves a step open, and that doubt times out. Then a gap is told that reaches back into it. A later failure is a violation if the log came in small entries, and a suspect if it came in one. The violation is true.

**Cause.** Hidden steps renew the doubt. It is forgotten only when the rule's cut moves, so the gap renews it if it is still stored.

**Fix.** A gap that reaches back to steps which were judged without allowing for it renews only the doubt that lasted until it was told. That is safe, because such a gap leaves every binding in any state by itself. The timeline notes which gaps those are, and a checkpoint has their IDs after all that release 0.3.0 reads.

| Option | Why it is not taken |
|---|---|
| Remove what has ended before each gap, as look-ups do | A stretch's windows are read ahead of its steps, and a notice comes in its middle. Both the stored entry and the one on the heap must change, and the heap's may be thrown away |
| Let a gap renew only the doubt that lasted until its place | Unsound. A silent source's overflow is told late, and then its open gap ends. The overflow must go on renewing what that gap had renewed |

**Test.** `WindowScenariosTest.aLateGapGivesTheSameVerdictHoweverTheLogIsCut`, which was an expected failure. It now also restarts, splits and compares twins.

**Left.** Beyond 32 closed gaps the oldest are joined, and the time between them then counts as a gap. By reading, a doubt that ends in that time could still be renewed on one twin alone, if one pass holds both its end and 30 more gaps. No test has shown it.
