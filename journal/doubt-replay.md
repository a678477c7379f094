# Doubt without limits: a replay at failure

## The problem

[The first design](doubt.md) stepped a set of worlds for every binding that a gap may have touched, at 5 to 18 µs an event.
Past a limit on work or memory a rule gave up. That made verdicts depend on a shard's load, held a whole rule back until a
dismissal, and cost drops their binding. A retired source or an edit reached the limit in seconds. It is at commit 5efe3af.

## What was chosen

- **Unknown keys.** Nothing is followed. When a row fails, its opening, last arrow and last change are replayed, with the
  gaps acting between them. A search of pairs of states (the row's, the true one) says from the rule's text which steps a
  row can forget safely. The rest leave a *mark*: a time and a set of states. A hold that is captured and later forgotten
  leaves none.
- **Known keys.** A drop whose effect is certain goes to the rows like any event. Only the others get a case.
- **Memory.** Marks, cases and held-back violations are off the heap, in the rows' budget. Running out is backpressure.

Weighed on paper, so they have no figures:

| Option | Why not |
|---|---|
| Only a static table, with no marks | Row and truth can stay out of phase for ever on a key that repeats, so doubt could never be declared over |
| A log of every event's hash and time | It needs no help from rows, but 12 bytes an event for a rule's lifetime is 70% more memory, and has no bound for a 7-day rule |
| A table of possible states for every binding | A cache miss for each event and rule, and 40% more memory |
| A Bloom filter of touched keys | Its false hits depend on what else a shard holds |
| Apply every drop to the rows, with zeros for its fields | After a dismissal, a held amount of 0 raises a false alert |
| Cases for every event that lacks a key | One `close` would open 500,000 of them. Rules whose parents have instances still do this |

## Figures

One engine, `journal/doubt/DeadSource.java`, one run each on a busy 32-core machine. A source goes silent at 60 s and is
retired at 120 s. At 1,000 holds a second for 600 s, the shares reported and the ends of doubt are those of the first
design's table, to the percent and the second, but for the last misses of the lost-event row. The cost is not:

| Mishap | First design, µs an event | Now | Memory then | Now |
|---|---|---|---|---|
| None | 0.75 | | | |
| 1 event in 1,000 lost | 2.5 | 1.1 | under 1 MB | under 1 MB |
| `capture`, `release`: retired | 5.1 | 0.67 | 27 MB | 1 MB |
| `hold`: retired | 14.5 | 0.73 | 77 MB | 1 MB |
| Every rule new | 18.3 | 0.81 | 99 MB | 1 MB |

At 30,000 holds a second for 150 s, on reserved cores, every mishap cost 0.7 to 1.0 µs an event, and doubt ended at the
same seconds. The most memory was 42 MB, for captures of holds from before an edit.

Three nodes on three cores, `bench --rate 500000 --sources 1000 --seconds 140`: a source of `release` was killed at 15 s
and retired at 50 s, and three rules were edited at 97 s. No verdict was wrong, and 59% of the planted violations were
conclusive. The 35 s of waiting were worked off by 80 s, after which all of about 100 violations a second were reported
again. Across the edit p99 stayed under 1.5 s, at 9 to 11.5 CPU-s in 5 s against 7 to 9 before.

Overload, with three nodes on three cores and the load on a fourth, one run each. The cluster keeps up with about 700,000
events/s, and takes less once it has a backlog. No run that finished had a wrong verdict.

| `bench --sources 100` | Drops | Result |
|---|---|---|
| `--rate 430000 --seconds 135 --profile overload --seed 19` | None | Backpressure, alerts up to 8.9 s late, lag gone 15 s after the load fell, and p99 under 1 s 5 s later. Memory peaked at 12.2 GiB, and fell back to 10.5 |
| `--rate 350000 --seconds 140 --seed 18`, with every node paused for 25 s | 5.4 million | 6.3 million inconclusive verdicts, and 29% of the violations conclusive. Caught up 75 s after the pause, through a second overflow, and p99 was under 1 s 5 s later |
| `--rate 550000 --seconds 150 --profile overload --seed 16` | From 70 s | Never caught up: lag grew to 60 s and memory to 16 GiB, and the run was ended before its check. So did one with 2,000 sources, and an earlier one at 600,000 |

In that last run the gap hooks took about a third of the CPU, a third of that in cache misses on the table of cases,
which every event of a rule must look in while any lost amount is in doubt.

## What went wrong

- **I expected drops to be the cost of overload, and they were the smaller part.** With a keyed drop at about 8 µs, the
  largest cost was the deadlines that an overflow hides: millions of holds time out, and each was replayed and held back.
  They now get their verdict at once, and an overflow holds nothing back, since dismissing it cannot be the truth.
- **A running total kept a case** for every account that had lost an amount during a gap, which slowed all its events.
- **The scout had to become weaker.** It may publish only what the engine will say, and the engine now knows less than a
  rehearsal of every event. My first condition refused every instance that opened in a stall, which is half of the alerts
  for a slow source of holds. A key that starts twice in a young gap now gets a case, so that those can be promised.
- **Random hidden events were a weak test.** Of 16 planted bugs, 8 passed 1,500 seeds. Trying each reported binding with one
  to four hidden events of its own found 7 of those. Writing a scenario for the last showed that the real code had nearly
  that bug.

Bugs in the new code, and what found them:

| Bug | Found by |
|---|---|
| A deadline's mark was written before its own failure was judged | Seed 1077 |
| Hidden events could not come between two steps of one instant | Seed 1688 |
| A child's timer fired before its parent's in some engines | Seed 1568, as a difference between cuts |
| An expired mark, removed at different times, decided when a case went | Seed 8363, likewise |
| A presumed state rested only on the last gap, which then proved empty | A scenario, and seed 236738 |
| A frozen instance was presumed for a while only | Seed 231166 |
| An event that lacks a key could freeze an unseen instance | Seed 231744 |

Three were older: a dropped reader reported for a binding in some cuts only; dismissing the three drops that a verdict named
also dismissed those between; and `if n == seen + 1 set seen = n` grew a range by one for ever, which hung the engine.

After the last fix, 40,000 fresh seeds of the two strongest properties passed, and 10,000 of four others. The two batches
before that had each found a rare bug, so there may be more.

## Planted bugs

The first seed that failed. The first eight are from random hidden events, and the rest from a few for each binding.

| Planted | Seed |
|---|---|
| Rows take every drop | 7 |
| A row's story is always whole | 9 |
| Deadlines leave no mark | 57 |
| A mark goes although its row lives | 114 |
| Events that lack a key end rows unnoticed | 181 |
| Ignored events leave no mark | 226 |
| Lasting states are not presumed | 486 |
| What differs after a mark ends with the row | 1247 |
| A parent's drop skips marked children | 498 |
| Events that lack a key leave no mark, or only the last counts | 590, 590 |
| A case ends without a mark | 882 |
| Variables do not stop two worlds from meeting | 1126 |
| Windows do not chain | 1939 |
| Gaps never prolong a mark | 2818 |
| Lasting states rest on the last gap only | None in 3,000 |
