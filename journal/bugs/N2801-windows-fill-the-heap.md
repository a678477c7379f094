# N2801: rules with windows or look-ups ran nodes out of heap, and again at each restart

State: fixed

**Found by** a tester, which is a model, with `finds/verdicts/backlog_with_window_rules_fills_the_heap.py` and `finds/verdicts/window_rule_fills_the_heap.py` (N2802).

**How it showed.** A backlog of 20 s under 30 rules with a window, or 100 with a look-up, killed nodes of 1g. Under one rule with a window, so did a million events of one instant, and a parent's event that failed a million children.

| Cause | Fix |
|---|---|
| A pass was sized at 1 KiB an event, but each such rule keeps objects for each event until the pass ends | `StepWeights` adds those to an event's weight. If the smallest possible pass is still too heavy, the rules take it in halves |
| Windows were stored only when the cut moved, which it does not inside an instant | They are stored after each piece of an instant. That replaces the look-ups' own guard, a count of queued events |
| Each child that a parent's event failed kept an open entry, and all the entries that were due at one time were listed at once | Such an entry is read, used and let go |
| A stretch that was looked ahead at, and then not applied, stayed until the rule's next pass | It is forgotten at once |

**Not used.** Dividing the size of a pass by the number of such rules passes the first script. But the events within each other's error bounds cannot be divided, so enough rules would make every pass a crowd, with a gap. Dividing the rules has no such floor.

**Test.** `HeapOfPassesTest` measures the live heap inside passes.

**Cost.** Passes under many such rules are shorter, and halves sort the same events again. Under a rule with a window or a look-up, a crowd starts at about a third as many events. Neither was timed.
