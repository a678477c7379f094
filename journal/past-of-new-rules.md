# Which rules have a past

**The problem.** A new rule had a `past` gap only if the cluster had accepted events of its types. So a first day beside running applications gave false violations
([N5200](bugs/N5200-first-day-blames-the-past.md)). But tests, trials and benchmarks want exact verdicts at once, and they apply rules in hundreds of places.

| Option | Outcome |
|---|---|
| Always a gap, and `--fresh` at each `apply` | The least code: lanes need not report their types. But `--fresh` also denies the past of a later edit, which those tests check, and each script would need its own changes |
| A gap unless the founder says `--no-past` | **Chosen.** One variable serves a whole harness, and edits of rules whose events have come keep their past |
| Lanes report every declared type | It needs no level. But it misses a cluster that has no lanes yet, and stores every event's name with each change |
| The linker reads the setting | Nothing is stored, but histories are linked again at each start, so a running version's past would hang on a value outside its history |
| The leader stores `*` for the change's types | **Chosen.** Twins and replays read one stored value. Older nodes would take it for a name, so it waits for level 3 |

Nothing here was measured: the doubt is that of any edited rule.

`--no-past` is off by default because nothing can check it, and if it is untrue, violations are false. The chart leaves it off too. A restored cluster has a past for every type, whatever it was founded with.
`bench` and `faultcheck` mint their own keys, and apply their first rules with `--fresh`, which also suits a cluster that they did not found.
