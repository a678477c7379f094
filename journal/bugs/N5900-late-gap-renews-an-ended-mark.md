# N5900: after two late events in a rule with look-ups, twins could differ on a suspect

State: fixed

**Found by** `LookupsPropertyTest`, in 2 of 2,500 seeds, once it had chains of look-ups for [N1523](N1523-doubt-from-look-ups.md).

**How it showed.** One failure was a violation if the log came in small entries, and a suspect if it came in one. Neither was false.

**Cause.** Hidden steps renew a look-up's mark. A mark that has ended is removed only when the rule's cut moves. A gap that was told late, and reached back into the mark's life, renewed it if it was still stored.

**Fix.** Marks that have ended are removed before any gap is taken in. That is safe, because a late gap leaves every binding in any state by itself.

**Test.** Those two seeds of `lateEventsWithdrawEveryFalseViolationHoweverTheLogIsCut`, which failed without the fix.

Windows had the same fault: [N5902](N5902-late-gap-renews-a-windows-doubt.md).
