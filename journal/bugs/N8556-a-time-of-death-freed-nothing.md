# N8556: `--dead-since` freed no suspect of `only after`

State: fixed

**Found by** a model tester, on a real cluster.

**How it showed.** A source of `capture` dies, and is retired with `--dead-since`. Under `ship only after capture within 3s`, a `ship` 10 s after the death stayed a suspect, and so did one just after the retirement. The same rule with a window gave both violations.

**Cause.** A world that rests on a hidden event names the whole stretch in which the source was silent, and not the last 3 s in which the event would have had to come. So the gap that was left, from the silence to the death, still seemed to allow it.

**Fix.** `LastEvents` finds the rules in which each event that can change an instance leaves the same one, whatever it met. There the true instance follows from the key's last such event, so only a gap within one quiet lifetime of the step, and 2 s for bounds, can spare it.
That is a further way for a step to be a violation, and narrows no stored cause. It goes by the timers in force at the step, so twins agree whenever they learn of an edit.

**Not used.** Narrowing the cause for every rule. A hidden event can act through later accepted ones, and those may have left no mark while the silence seemed to allow for them.

**Test.** `LastEventsTest.whatLooksBackNoFurtherThanTheDeathIsAViolation` failed before. Its search for false violations has five such rules, and four that are nearly such. It passed 4,000 seeds. With every rule taken for such a one, 3 of 2,000 fail.

**Left.** In other rules a time of death frees only the suspects whose instance, or whose doubt, began after it. During the upgrade, a twin of 0.4.0 still holds these back.
