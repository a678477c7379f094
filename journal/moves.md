# Compiling rules into moves

The sieve keeps one row for all the rules of a key, and takes the steps in which nothing happens. This entry is about how it
knows what a step does. The code is `engine.paths`.

## The problem

The prototype of the sieve knew three kinds of rule: paths with one number of 24 bits, sums with linear guards, and readers. It had
its own evaluator for guards, so the language's meaning was written twice. The product must take any rule, or leave it to the
engine, and must stay right when the language grows.

## The design

- Rules with the same keys and positions, which one event opens, are a **family** of up to 64.
- A row's **shape** says which members have an instance, in which states, and which of the row's stamps and numbers are whose.
- A **move** is compiled on first use, for a shape, an event and a mask of members. Members with a guard or a `set` run their own
  lines in a `Frame`, as the engine does. Their choices pick a branch of a tree, and its leaf is a list of words to copy.
- Anything else is refused: a failure, a number near overflow, a step that the reasoning about gaps watches, a line that reads
  `time`, and any expression that is not on a list of known ones. `rules explain` gives the reasons.

`MovesMatchTheEngineTest` takes every step of random rules both ways, across an edit, and compares state, variables, deadline and
story. On 2,500 seeds it made 403,000 moves that changed a row. Its first run found one bug: after one member was refused, the
next member's choice was looked up one level too high in the tree.

## Options that lost

| Option | Why it lost |
|---|---|
| The product of the members' machines, compiled in advance | Fifty rules with one guard each have 2^50 outcomes. Traffic takes one or two, so the tree grows on demand |
| Moves for the whole family, with a rule that lags leaving it | Some rule lags nearly always on a large fleet. With masks, a lagging rule's part is carried along, and costs one more compiled step |
| A slot for each event type | A new declaration of an event is a new type, so a family would run out of slots after 16 edits. A slot is now the event's name and key fields |
| A number for each member's variable | Fifty rules that store the amount would take 400 bytes. Values that read no variable and are the same expression share a word |
| Triggers in the shape | A total that holds and captures both change would move between two shapes, and so between pages, at nearly every event. The slot is in the stamp |
| Refusing only the member that needs one shape too many | Dropping that member from the row makes another shape, so the limit would not hold. At 512 shapes a refusal is for all members |
| Listing the expressions that the sieve must avoid | A new construct would be sieved by default. A list of those allowed makes it slow by default, and never wrong |

Of the 54 rules in `examples/`, 38 have a family. The others have a window (6), compute a deadline (3), keep a time (3), have no
keys, two levels, a text variable, or an event with two bindings (1 each).

## What a move costs

`journal/routing/LaneStages.java` steps each match of the standard rules on a row of its usual shape, with no store behind it. The
machine was shared, and equal runs differed by 30%, so each pair ran at the same time. Figures are ns an event, the least of 7 rounds.

| Change | Standard rules | With 45 more rules on the hold |
|---|---|---|
| As first written | 86 | 754 |
| Linked lists and three fixed copies for loops over arrays, and one line run for all members that store the same value | 83 | 446 |

The loops were the wrong guess: they gained about 4%. A third of what is left is finding the event's fields again, a chain of
dependent loads, and a third is the guards. With 3,000 rules an event's moves cost 330 to 450 ns when each entrance has one event
to a batch, since a step then reads some fifteen cold objects. Their families take 2.6 MB and 0.2 s for each engine, and their
moves 2.9 MB.

## Sums

Sums are now tallied for every key with several events, and checked [in columns](columns.md). This is how they began.

A total's hot key has 10,000 events in a pass. Taking them in order cost 18% of the pass, although sorting was only 0.9% and the
steps 4.6%. The rest was cache misses: following a key's links reads five arrays and the event at random.

| Change, in turn | Share of the pass for keys with several events |
|---|---|
| Each event in order | 18.2% |
| Keys with 24 events or more added up in no order | 15% |
| Also each key's matches copied together first, by two sweeps, and 32 events | 11.5% |

So the order-free sum, which was expected to be the gain, was the smaller half. It needs no evaluator of its own. From the count,
sum, least and most of the amounts it bounds each total in any order. It then runs the rule's own lines at the corners of that
box. If all corners take one line that only adds, every event does, because each guard is checked to be one linear comparison.
Only the first event and the last of each type are stepped, for the evidence. Near a limit the corners disagree, and the key's
events are taken in order, still in the sieve.

| Option | Why it lost |
|---|---|
| The prototype's linear forms, with their own arithmetic | A second meaning of the language, with its own overflows |
| Interval arithmetic over any guard | The same, though it would take guards on other fields, which now go in order |
| Trusting the 64-bit hash, so that the events' keys need not be read | A collision would add to another account's total |
| Passes small enough for the cache | At 2,000 events a pass, half of them are look-back and look-ahead |

The first version of `BusyTotalsTest` passed and proved little: 200 seeds added up only 46 keys, because its audits kept the keys
in the engine. With fewer audits and mostly linear rules, 250 seeds add up 371.

Two planted faults show that the tests can fail. Without the check at the corners, 11 of that test's 60 seeds do. Without the
question about siblings' doubts (below), the twins' digests differ in 3 of the first 15 seeds of `SieveIsInvisibleTest` for own keys.

**Not solved: a total in doubt stays with the engine.** A total that has failed or come close returns to the rings. One that has lost
an event does not, for as long as the reasoning about gaps keeps a case for it. With one event in 10,000 dropped, 29% of the total's
events went to the engine, about the hot account's share, and the shards cost 1,166 ns an event against the engine's 1,805. With
the gaps of `SieveComparison gaps` it was 38%, and 5,254 against 6,124. Verdicts were the same in both. The sieve would have to
carry a total's doubt along with its sum.

## Children placed by their own key

A rule per account and hold lay with its account, so each hold cost two rows, in two shards. One row operation cost the product what
it cost the prototype, but the product made 2.3 of them an event. Such a rule is now placed by its hold if a rule per hold opens
with the same event, and joins that family as a *wide* member. See [the sieve](sieve.md) for what that gained.

- The choice is stored with the change of rules, and is false in all older data. No running version moves.
- Its price is that the parent's events go to every shard. That is right for 20 closes a second, and wrong for a parent's event that
  is as frequent as its children's. Nothing knows the rates when a version starts, so `rules apply` only warns.
- Which key is a rule's own is a guess. When events with only that key were first allowed, the account passed too: the total opens
  with `hold`, and `close` names only the account. A test of the warning found that. The rule per the key alone must now take its
  opening event only once. A wrong guess gives no wrong verdict, but sends the rule's steps to the engine.
- `PlacementIsInvisibleTest` found no difference in verdicts on 600 seeds with races, gaps, restarts and splits.

`capture(hold)` lacks the account, so the engine treats it as a parent's event, which steps every instance with that hold. At first
that left the rule to the engine. Now the rings may have one such instance only while the engine has no row, race or doubt with the
same hold. The event then needs no question to the engine when it finds the instance. Asking at each event instead was the
alternative, and would have cost two more look-ups for every capture. In `SieveComparison hold_only` the rule forwards 0.03% of its
events at 500,000 a second. Undoing a pass had assumed that only an event with both keys ends a wide instance, and now reads the keys
from the old row. Reading the restore found one hole, which `SiblingsTest` now shows: a rule that had no host when a snapshot was
written may have had one hold under two accounts in its rings, so such rows are restored to the engine.
