# Mass loss that heals

## The problem

Once emitters overflowed, a busy cluster never caught up. Three nodes on three cores, `bench --sources 100 --rate 550000
--seconds 150 --profile overload --seed 16`: drops from 72 s, then 0.65 s more lag each second, and nodes past their `--memory 5g`.
A profile gave the gap hooks and the timers that they cause 40% of a node. [`Overflow.java`](mass-loss/Overflow.java) has the same
pattern on one engine, where an offered event cost two to three times what it does with no loss.

| Cost | Why |
|---|---|
| Drops with keys, 8 µs each | Four reports and a case. Each overflow brings 100,000 for a source, and a source overflowed again as soon as its buffer had drained |
| Marks, 2 µs and 130 bytes each | One for each settlement whose hold was lost, and each hold whose settlement was. Half of the time went to moving the table as it grew |
| Every event of a rule with any case | It left the plain path, and missed the cache in the table of cases |
| Deadlines, up to 4 µs each | New rows fill the holes of old ones, which is free while nearly all end early. When a quarter time out, each is on another page |

On paper, the first row is a loop with a stable point. A source resumes with the cluster still L seconds behind, overflows, and is then blind
for about L. The cluster gains in the blind stretch and loses a fixed amount for each overflow, so L settles where the two are equal.

## What was chosen

- **A source rests** (`Respite`). After a blind overflow under backpressure it drops until the lag is less than its buffer bridges. It
  needs no new message: a blind record is admitted by its start, so its age at the acknowledgement is the lag.
- **No mark for what an overflow could have held.** An accepted event that leaves no row, inside an overflow of its own type, leaves the
  engine just as if it had been lost, and replays imagine that anyway. So does a row that only opened, there, and timed out. This is
  sound by reduction to another trace, but for one thing: dismissing that overflow must not end the doubt that a second gap caused.
  Hence `Timeline.bequeath`.
- **An event whose instance an overflow may have held** is inconclusive with no replay, as deadlines already were (`Preludes`).
- **A Bloom filter on the rows' own hash** keeps events without a case on the plain path. It only spares look-ups, so no verdict depends on it.
- **Tables grow where they are**, by `mremap`, and reuse the room of removed entries.
- **No filling of holes** while an overflow is on.
- **No scout while all input is over 5 s old.** A source that was overdue for a moment sent one out, and it stays until the engine has
  caught up. It took a quarter of a node, and the copy that let its twin go first told the lanes that it had nothing to do.

| Not built | Why not |
|---|---|
| One report for all the deadlines that an overflow hides | A slice that a gap could have saved must report its binding |
| Fewer drops with keys at a second overflow | The first 100,000 in a row are promised |
| Take an overflow to hide all of a rule's types, and keep no marks | Holds that start after an overflow of captures would be in doubt for 3 minutes |
| A lane that tells its lag in each refusal | A change of protocol, for what the acknowledgements already show |

## Figures

One engine, `Overflow.java 50000 170`, one run each on a busy machine. The reports were the same before and after.

| Overflowing | ns an offered event, before | After | Doubt's peak, before | After |
|---|---|---|---|---|
| None | 645 | 652 | | |
| Holds and settlements | 1,321 | 977 | 276 MB | 157 MB |
| Settlements | 1,181 | 1,061 | 173 MB | 195 MB |
| Both, with "a capture needs a hold" | 2,383 | 1,695 | 427 MB | 317 MB |

Three nodes that share one core, with a second for their first 55 s, and `bench --sources 100 --profile overload`. One run each, on a
machine with a load average of 25 to 45. Nodes had `--memory 5g`, and 4g in the first row. Times count from the end of the doubled load.

| Build | Rate, and the core's use at it | Most lag | Outcome |
|---|---|---|---|
| Before | 230,000, about 76% | 127 s, and rising | Ended at 125 s, for its disk. A node was at 4.0 GiB |
| All but the scout's change | 230,000, about 76% | 101 s | 84 s behind when the load ended, at 180 s. Scouts took up to 25%. Not checked |
| Now, `--seconds 570 --seed 23` | 220,000, 61% | 68 s | Caught up at 230 s, with p99 under 1 s 10 s later. 28M drops, 8.6M inconclusive, no node over 3.3 GiB |
| Now, `--seconds 690 --seed 24` | 260,000, 79% | 89 s | Not quite: at 400 s, when the load ended, p99 was 12 s and one twin 26 s behind. 63M drops, 17M inconclusive, no node over 3.8 GiB |

The last two finished their check with no false or missing verdict. Lag rises for a minute or more after the load falls, since the
shards are still in the doubled stretch. The busy sources are blind until it is worked off, so most drops come after the overload.

## What went wrong

- **I expected to make a drop as cheap as an event, and did not.** The engine's changes take 25 to 45% off the memory where both kinds
  of source overflow, and 10 to 30% off the time. What is left is spread evenly over a dozen steps of making and storing a
  report. The rest at the source was not measured alone.
- **The first rest ended at once** for a source with no drop during one round trip, which was taken for a quiet one.
- **A gap that takes over from another keeps its ID**, and its wording was cached by ID. The new property found that in 14 of 1,500
  seeds, as a difference between cuts.
- **Small runs mislead.** Three JVMs on one core spend up to 40% of it compiling when the first drops come, and overflow at a cold
  start. With `--memory 3g` the rows went to disk, which looked like a cost of doubt.

## Left

- Near 80% of capacity, catching up takes seven times as long as the overload or more. For 30 s after a source resumes, the cluster has
  both the full load and the deadlines of the blind stretch.
- A copy whose rules wait for an overdue source tells the lanes that it has nothing to do, which can lift backpressure early. Why
  sources become overdue in a catch-up is not known.
- A split that starts just before an overload cannot finish during it, so the range runs four times.
- Marks and cases do not go to disk, and a checkpoint copies a shard's to the heap in one piece.
- `holds_end_with_account` keeps each hold whose settlement was lost for its 7 days, which is most of the memory that stays.
