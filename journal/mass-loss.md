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

The first row is a loop with a stable point. A source resumes with the cluster still L seconds behind, overflows, and is then blind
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

| Not built | Why not |
|---|---|
| One report for all the deadlines that an overflow hides | A slice that a gap could have saved must report its binding |
| Fewer drops with keys at a second overflow | The first 100,000 in a row are promised |
| Take an overflow to hide all of a rule's types, and keep no marks | Holds that start after an overflow of captures would be in doubt for 3 minutes |
| A lane that tells its lag in each refusal | A change of protocol, for what the acknowledgements already show |

## Figures

See [performance](../docs/performance.md#overload).

## What went wrong

- **I expected to make a drop as cheap as an event, and did not.** The engine's changes halve the memory where both kinds of source
  overflow, and take a tenth to a quarter off the time. What is left is spread evenly over a dozen steps of making and storing a
  report. It is the rest at the source that ends the loop.
- **The first rest ended at once** for a source with no drop during one round trip, which was taken for a quiet one.
- **A gap that takes over from another keeps its ID**, and its wording was cached by ID. The new property found that in 14 of 1,500
  seeds, as a difference between cuts.
- **Small runs mislead.** Three JVMs on one core spend up to 40% of it compiling when the first drops come, and overflow at a cold
  start. With `--memory 3g` the rows went to disk, which looked like a cost of doubt.

## Left

- A copy whose rules wait for an overdue source, or that lets its twin go first, tells the lanes that it has nothing to do. In a
  catch-up that lifts backpressure early, and a scout then takes 10 to 15% of a node until a twin has caught up.
- A split that starts just before an overload cannot finish during it, so the range runs four times.
- Marks and cases do not go to disk, and a checkpoint copies a shard's to the heap in one piece.
- `holds_end_with_account` keeps each hold whose settlement was lost for its 7 days, which is most of the memory that stays.
