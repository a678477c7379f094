# Windows

A window may hold a million events. A row is a few fixed words, and shared rows, copies on extension, race replays and
scouts all rely on that.

| Weighed | For | Against |
|---|---|---|
| The window's events in the row | No new store | Each step and each copy of a row costs as much as the window is long |
| A stage before the engine, with its own inbox | The engine is untouched | A second path for order, gaps, snapshots and moves |
| Windows that bypass the race analysis | The least code | False violations at a window's edge |
| A log for each window and binding, whose answers are appended to the event as fields | Guards, rows and analyses see an ordinary event | A second look-up for each step |

The last won. A window's content depends on the trace alone, never on the rule's state, so it can be worked out before the step.

- The log is kept in chunks of 32 entries, in the same spilling map as other cold state. A step reads the last chunk and
  the one at the window's far edge.
- A two-stack queue gives only the present answer. A step whose time has an error needs the events that are surely in the
  window and those that may be. So sums are running totals, and a max has a tree of chunk maxima.
- A verdict is a violation only if the guards agree for every value in that range. Otherwise it is a suspect.
- A lost event may have entered a window. That leaves a violation standing only where more events can only make it worse.
- `at most N` keeps its ring of timestamps in the row up to 256, so such rules still get every analysis.
