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
