# Growing the language without growing the engine

**Problem.** Real rules want sliding windows, deadlines from fields or across states, transfers between two accounts, and
one-line forms. Each new thing that the engine knows about must also be known to checkpoints, moves, the reasoning about gaps,
the scout and the reference interpreter.

**Decision.** The checked form gains only four things, and everything else expands to them in the parser.

| In the checked form | Gives |
|---|---|
| `time`, the step's effective time | Sliding windows, `since` |
| A deadline computed from variables on entry | `at`, `after EXPR`, `since` |
| A trigger: an event, and a field for each parameter | Renamed bindings, and several for one event |
| A message as a list of values | `f"..."` |

These were chosen on reasoning, before the engine was written, and the alternatives were not built.

**Windows.** `at most N times in any T` keeps the last N times in N variables and shifts them on each event. That is exact, and
needs nothing new downstream. It costs 8 bytes and one assignment for each of the N, hence the limit of 256. A ring in the row would
make the step constant, but is a new kind of state for all five users above. Counting in buckets is smaller, and misses a burst that
straddles two buckets, which is the very case that users report. If limits in the thousands are needed, build the ring.

**Timers that stop time.** `at due -> same_state` with `due` in the past would fire for ever at one instant. Raising it by 1 ns still
takes a billion steps for each second. Raising every computed deadline by 1 ms would make a deadline that is kept across states
late when an event comes just before it. So only entry *by a timer* is raised by 1 ms, which is as tight a loop as `after 1ms` already allows.

**Units.** `after ttl` would silently mean nanoseconds. A computed duration must therefore contain a unit, as in `ttl * 1s`.

**Messages.** Braces in a plain string already meant braces. `f"..."` is opt-in, so no existing message changes.

**No default memory.** `never both` without `for` remembers for ever, and gets a warning. Any default period would miss
violations that the sentence forbids, and say nothing.

**Overflow.** Only a result must fit. `1000000000000 - 0.5` is a legal decimal although its left side is not, and
`0.001 * 0.0001` overflows because it needs seven places: rounding would be a guess.

## What makes a version

A rule's key hashes its checked form, without comments, `about`, the owner, or fields that it never reads. Hashing the
declarations too would have been simpler, but adding a field to `hold` would then have changed every rule that uses it, and made
their past a gap. So a program has one event type for each distinct declaration, and an unchanged rule's *route* moves from the old
type to the new at the time of the change. The key walks the tree and not the printed text, so the printer can change.
Keys are stored, and `LanguageTest` pins three of them.

## Coverage with no hook

`rules test` reports the lines that no test took. A callback in the engine would sit on the hottest path, and group moves take a
line without stepping each row. But `fail` changes nothing except the verdicts. So each test runs a second time on rules in which
every line fails with its own number.

## Optional fields, conditions on events, and `per all`

- Whether an optional field is present is a hidden `bool` field at the schema's end. A sentinel would have taken a value from
  `int`, and a bitmap would have changed the encoding of every event.
- An event's `if` is conjoined to each guard that reads the event, so the analyses of gaps and races need not know of it.
  Readers also drop such events early, but nothing depends on that.
- Events that share a spelling make several events of one record. A numbered post therefore counts records, not events.
- `per all` is a rule with no parameters, at position 0. A made-up constant key would have shown in every verdict.

## Values in an alert

`show` names variables, and turns named fields of the starting event into variables. Keeping every event's fields would cost
every row. Showing all variables unasked would grow each verdict of a storm, and nodes of the last release could not read
those verdicts. Putting the values in the message needs no new format, but a storm's verdicts could then share no model.
