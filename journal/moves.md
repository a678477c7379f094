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
