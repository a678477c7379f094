# Files as people save them

## The problem

Three ordinary tables gave wrong verdicts with no error. One was sorted newest first, and its rows were taken as one source whose
clock may not go back. One had its own column `Lost`. One had the keys `p1` and `p1 `, or `17` and `17.0`. The first two were the
reader assuming what nobody had said, and it no longer does. Keys needed a decision.

## Blanks

Blanks around a key are dropped, in quotes too, because exporters quote everything and nobody sees a blank in a spreadsheet. An
error would have refused every table from a fixed-width column.

## 17 and 17.0

| Option | Against it |
|---|---|
| Read `17.0` as `17` | Version `1.0` becomes `1`, in silence, and a binding no longer matches the file |
| Refuse every such key | A column that floating point has changed throughout gives right verdicts, and exports have such columns |
| Refuse when both spellings of one number occur | It must remember every key, and `check` reads files larger than memory |
| Refuse when keys of one name occur in both styles | Chosen. It remembers two lines for each name |

It also refuses the versions `1` and `2.0`. The message names both lines, and `--exact-keys`.

## Values that look alike

We rewrote a small trace in 184 ways, as CSV, JSON lines and a JSON array. Six kinds of change gave other verdicts: decomposed accents,
no-break spaces, another case, a final full stop, full-width letters, and blanks inside a JSON string. Folding them would contradict
"byte for byte", and a cluster would disagree with `check`. So each gets a note: as an undeclared type where it hit the event's name, and
otherwise as a look-alike. The search covers only the first 1,000 events, so that a large file does not pay for it.

## Nested names

Dots could be followed by parsing each line into a tree. Instead a line is scanned as before, and only the objects that a declared
name leads into are gone through again. Rules without dots pay one test a line. Paths are looked up as joined text, so names with
dots of their own, such as Kubernetes labels, need no escaping.

## What it cost

Reading alone, on one thread, as the best of 50 passes over 200,000 lines in each of four processes:

| | Before | After |
|---|---|---|
| JSON lines | 224 to 245 ns a line | 240 to 252 |
| CSV | 324 to 380 | 294 to 307 |

CSV was at first 351 to 458. Looking for quotes eight bytes at a time, when cutting a file into pieces, more than paid that back. A whole
`check` of 6M lines of JSON on two busy cores took 6.1 s before and after, as the median of five runs that ranged from 4.9 to 6.7 s.
