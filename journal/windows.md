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

## Needless suspects

At first the simulator demanded no violation of a rule with windows, since a range is wider than what the orders give. A rule that
said suspect every time would have passed. It now excuses a failure only where an event that could be in the window was lost, races with the step,
or lies within the bounds of the far end. In a rule with no instances it goes on demanding violations once a lost event is out of reach.

4 of the first 250 seeds then failed, all for one cause. If a window could decide any `set` or arrow of a rule, every step with an open range put the
instance in doubt, often for ever, though that step's own lines could only fail. Now only an event whose own lines a window steers does so.

A later seed found that an entry kept one bound, the larger of its two. An event that a tag had lifted by 550 ms was so taken to be perhaps 550 ms later too,
and to be in windows that it had left. An entry now keeps both.

## Cost

Processor time for an event, in one engine with no sieve, at a million events a second of trace time and in blocks of 1,024.
It is one run on a busy machine, so only the ratios mean much. The plain step adds to a variable.

| Keys | Plain step | Sum of 1,000 | Sum of a million | Max of 1,000 | Max of a million |
|---|---|---|---|---|---|
| One | 134 ns | 395 ns | 369 ns | 429 ns | 625 ns |

With 100,000 keys and 10 events in each window, a plain step took 396 ns, a sum 5,044 ns and a max 4,518 ns. The aim was
three plain steps, which only a hot key comes near. A key that has one event in a block pays alone for decoding its last
chunk and writing it back, and for the map's queue of expiry. No method has over 13% of the time.

## A second try

[`StepCosts.java`](look-ups/StepCosts.java) with a node's JVM options, on a machine whose load was over its cores. The old and the new code ran in turn, three times, and these are the second of two rounds in each run.
The first round, which is still compiling, was up to three times dearer for both. A window holds one second: 10 events of each of 100,000 keys, or up to a million of one.

| Keys | Code | Plain step | Sum | Look-up |
|---|---|---|---|---|
| 100,000 | Old | 184 to 265 ns | 4,257 to 4,543 ns | 1,986 to 2,580 ns |
| 100,000 | New | 143 to 176 ns | 1,107 to 1,512 ns | 1,382 to 1,462 ns |
| One | Old | 104 to 142 ns | 469 to 643 ns | 366 to 471 ns |
| One | New | 106 to 152 ns | 392 to 637 ns | 370 to 434 ns |

That is 8 to 10 plain steps with many keys, and 2.6 to 5.9 with one. **The aim of three is still missed.** A max, run only twice, went from 3,400 to 4,300 ns to about 1,400.

| Change | With 100,000 keys, in single runs |
|---|---|
| Rows are packed at fixed widths, and read and added to without decoding. The head keeps the window's start, its last maximum, its length and its due time. The map compares keys in place, and fetches 64 together | Sum 4,772 to 1,302 ns, and look-up 1,591 to 1,282 ns. These were not timed apart, and the first figures had other JVM options |
| One probe of the heap's table for each event | No gain beyond the noise |
| Entries are fetched together again before they are stored, and origins are decoded only when used | Look-up 1,538 to 1,235 ns. Sum 1,426 to 1,338 ns, which is noise |

A head has room to grow, so one of those keys takes 708 bytes for a sum, and took 603. For a max it is 779, and was 535. A hot key's sum takes a third less.

What is left is spread thin. A hot key, which waits for no memory, already costs about four steps, for the objects that each event gets and for decoding it a second time.
With many keys, each is copied to the heap and back so that a stretch can be taken back, and the table is seven times the size of the plain rule's.
A design that might meet the aim has one log for all keys in order of time, and only a running total for each key. Ranges under error bounds, spilling and moves would all have to be built anew, so it was not tried.
