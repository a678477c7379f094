# Edits that reach live instances

**Problem.** Every edit made a new version, and the old one ran until its instances ended. A limit of 5 in any 5 s was raised to
100 while one key sent two events a second: each event renewed the old instance, so the old limit alerted for as long as the key
was busy. Rewording a message made the rule's whole past a gap.

**What was needed.** Messages and the limits in failing lines should change in place. Any other edit should forget an old instance
that enters its state again. Both must give the same verdicts in a twin that hears of the edit late, and in a replay that knows of it all along.

| Option | Cost |
|---|---|
| Swap a version's lines when the edit's time comes | Rows, the rows' short cut, groups of children, the scout and the reasoning about gaps each take steps, and each would need to switch. The last two look at steps on both sides of the edit at once |
| A new version that takes over the old one's rows | Rows and doubts would move between tables in the middle of a block, and IDs would change |
| **Write the edit into the lines, as conditions on `time`** | One or two comparisons in the edited lines, and nothing in other rules |

**Decision.** The third. A guard becomes `(time >= T and new) or (not time >= T and old)`, halved at each level when there are many
edits. A line that re-enters its state gets a line before it, `if time >= T ... -> done`. The only new expression is a part of a
message that shows for a stretch of time. The engine's rows changed by one line, to reload their timers' lines.

**A wrong guess.** I took it that nothing else would need to know. But the reasoning about gaps draws conclusions from a rule's
lines as a whole, such as which states can end. A spliced line changes those before its time, and twins load a program at
different moments. So it now sees each version as of the time that it has reached (`gaps.Editions`).

**Timers.** An event that is forgotten goes to the new text, but a timer has nowhere to go. Dropping its `fail` would lose a missed
deadline without a word, so a timer that re-enters its state reports and then ends.

**Left as it is.** A cycle through several hand-written states still keeps an old text alive. Cutting it would forget an instance
on its first step of an ordinary life, such as locked to unlocked, which is no longer finishing under the old text.

## One-line forms, and their keys

`hold followed by capture or release within 30s, never both for 3m` ignored a second hold during the 3 minutes. A search of the trace
for each sentence, compared with the engine on random traces, found the rest: an event that plays two parts, such as
`no charge after charge or refund`, and an `until` event with more keys than the event that it ends.

A version's key is a hash of its machine, and is in checkpoints and IDs, so a corrected machine would have been a changed rule.

| Option | On upgrade |
|---|---|
| Compile stored history with the old expansions | The fault stays until the rule is applied again, and then its past is a gap |
| **Take the key from the old expansion, and run a corrected one that only adds lines and states** | Fixed at once, with the same instances and IDs |

The second is possible because no correction needed another variable. That also settled one doubtful reading: in `never both A and B`,
a second B after an A is not reported again, since telling would take a second clock in each instance.

## Optional fields

A field that was added to a declaration made every event of running sources malformed, even if no rule read it. Making every
unread field optional would hide a misspelt field from the start, so only a field that some earlier declaration lacked is. The
set of optional fields is part of an event type's identity. A rule that starts to read one then switches types at the change's
time, as it does for a new declaration, and a lane need not know that time when it routes.

## When an old instance ends

After any other edit the rule runs twice, and both texts see every event. The new text starts empty, and for it
[the past is a gap](../docs/reference/gaps.md#new-and-changed-rules). The old text makes no more fresh instances. Those that it has, and copies of
them, run on, except that a step which starts a new round acts as `-> done` if the newest text starts an instance on the same event.
That is an arrow to the instance's present state, whose `fail` is reported if it is a timer's, and not if it is an event's. It is also,
after its `fail`, a timer's arrow from which timers alone lead back, an arrow back that leaves the instance nothing to remember, or in a one-line form any arrow to an earlier state, and any step
in a state with no way out whose lines were edited. A state that a child can be in is exempt. Where the new text's past could matter after
such a step, or after a `-> done`, the instance lingers instead: the old text goes on following its key, and each failure is a suspect.

After a change the new text sees every event, and starts with nothing carried over. So that a busy key does not keep the old text
alive, its old instance is forgotten when it starts a new round on an event that is sure to start an instance of the new text:

| Old text | After the change |
|---|---|
| `a every 4s` | The key's next `a` ends its old instance |
| `a at most 5 times in any 5s` | Lingers for one window of the new text |
| `after 1m fail "still open" -> same_state` | Fails once more, and lingers if the new text may be out of step. So does a cycle of timers with a `fail` |
| States that lead to each other | End at the line that does what the first state does with the same event, if both set every variable alike |
| A running total with a timer or an arrow that ends it | Runs on under the old text until then, and lingers if the new text's rounds may be out of step |
| A total that renews its timer or is reset, and a state with no way out whose lines were edited | Lingers |
| `beat every 4s from started` | Runs on under the old text, since the new one would watch the host only from its next `started` |
| A child that its parent's instance would start again | Runs on under the old text |

An instance *lingers*, in place of being forgotten or of ending, if the key's earlier events may still matter to the new text. The old text goes on
following the key, in states that are marked `(lingering)`, and each failure is a suspect whose reason starts with `edit:`. So every step of such a key that
breaks both texts is at least a suspect. It stops at a step after which the past cannot matter, such as a reset, or once the old instance has ended and the key has then been
quiet for as long as the new text can keep one. If the new text is a sliding window, or has no failing timer and a key's last event alone decides its state, all lingering stops after its longest duration.

So after a limit is raised by a change, a key that was live may get suspects by the old limit until then, and for ever if the new text never forgets it. Pass
`--fresh` to avoid that: totals and windows then start again from the edit, and an instance lingers only if its key would lose its state, until its first suspect.

The old text follows no key that had no instance at the edit, whatever its [windows](../docs/rules.md#windows) held. If the past makes such a key break the new text, only the rule's `past` gap tells of that.

Nor can an instance linger past its end in a state that a child can be in. So while a rule with parents has live instances, `apply` refuses a change without `--fresh` if an instance
can end in such a state and come back, and the new text may not end it at the same step. A child with a `new key` cannot come back. The same goes for very large machines, of over about 64 states.
It also refuses a change that slows or removes a timer that fails again and again, if that timer would linger. It would give a suspect each time, at its old pace.
If earlier events do matter, apply the file without the rule and then with it.

A version that has stopped still takes about 10 KB of each node's heap.
One that still runs grows with each later edit of its rule, and an open gap keeps it running. So `rules apply` refuses an edit
while too many run: with `--memory 8g`, after 128 edits of one rule, or 29 of twenty, of which none has retired.
