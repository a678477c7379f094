# Rounding, distinct values and long windows

**Problem.** Trying payment rules as a new user would turned up three that could not be said: a fee that needs division, a count of
distinct values, and a sliding limit above 256. And `10.01 * 1.08345` overflowed, because its product has seven places.

The figures are for `slicewatch check` on 2 million events of 10,000 keys, one a millisecond, on three cores of a shared machine. Each is
the median CPU time of three runs, and includes reading the JSON. The bytes are what `rules explain` estimates.

| Rule | CPU seconds | Bytes an instance |
|---|---|---|
| `if x * 2 > 1000` | 2.6 | None kept |
| `if round(x * 29 / 1000 + 0.3, 2) > 1000` | 3.5 | None kept |
| `at most 5 times in any 20s` | 2.9 | 99 |
| `at most 256 times in any 20s` | 11.1 | 2,107 |
| `at most 3 distinct card in any 1h` | 4.0 | 211 |
| `at most 100 distinct card in any 1h`, with 3 in use | 16.4 | 4,867 |

## Rounding

| Option | Why not |
|---|---|
| `/` rounds to six places | `x / 3 * 3` is not `x`, and a fee is rounded twice |
| `divide(a, b, places)` and `multiply(a, b, places)` | The same as soon as a formula has two operations |
| **Exact fractions inside a rounding function** | It allocates: about 0.4 µs a step above. Only rules that round pay |

Under a gap, a rounded value is exact if its inputs are, and otherwise could be anything. That is sound, and wider than it need be.

## Distinct values

The form expands to variables: the last N distinct values with the time at which each was last seen, and that time for one more. The
extra time is what lets a repeated value fail too while the window is over its limit. Checkpoints, moves, gaps and the reference
interpreter needed no change. A step copies every variable, and the machine has about N² assignments, so N stops at 100. A sketch
would be smaller, but could raise a false alert.

## Sliding limits above 256: not built

An exact window must remember each event in it. A step reads and rewrites an instance's whole row, which above costs about 16 ns for
each remembered time. Packing the times into one text variable would spare quiet keys their memory, but a busy key with a limit of
a million would still copy and hash megabytes at each event. It needs a queue outside the row, to which a step appends. Checkpoints,
splits, spilling, twins' digests, copies of a parent and the reasoning about gaps would each have to know of it, so it belongs in a
new layout of rows. Counting in buckets is cheap, but is not exact at the window's edge.
