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

## When the past ends

Rules are applied first, and applications may begin to emit days later. The past had then long ended.

| It ends | Outcome |
|---|---|
| For each type at its own first event, and is open until then | Sound, but the tutorial's `cancelled` may never come. Every timeout would be a suspect until somebody cancels an order |
| The same, but told only once that event comes | It is too late for the failures before, and the first capture makes a suspect of every open hold |
| **At the first event of any of the rule's types** | **Chosen.** It is as if the rule had been applied just then, so it costs what any new rule costs |

**What cannot be told.** Take a rule "paid or cancelled within 15 minutes", whose orders are placed and paid, and one order that times out. In one run nobody has cancelled. In the other, a service that does not emit yet
has cancelled it. The cluster receives the same bytes in both, and only in the first is the violation true. The same goes for a second service of a known type. So the manual says to apply a rule once all its services emit.

**How.** No shard knows a rule's first event, since it has only some keys. The change of rules stores which types lanes had accepted, each lane logs a notice with its first event of a type, and each shard takes the earliest (`FirstEvents`).
A lane that logged the gap itself would have prolonged it at every lane's first event.

The gap ends 1 s before that event, which is the widest error bound. Otherwise a hidden capture could follow the first hold. My first version opened it as a gap that is told too late, which leaves every key in any state, and so
made a suspect of the first hold's own timeout. But a rule has judged nothing before its first event. `FirstDayTest.thatPastDoesNotExcuseTheFirstEventsOwnDeadline` failed then.

A backtest's past still ends at its start.
