# Keys inside a text or an array

`like "/refund/{}"` and `legs[0].account` are part of a field's spelling (`FieldPath`). The engine and the wire know
nothing of them.

| Option for a record that does not fit | Why not |
|---|---|
| It is wrong, and the user filters with `if` | Each pattern would be written twice, and a slip is a gap for each health check. |
| The compiler adds a hidden field and an `if` | Emitters would have to send the field, and evidence would show it. |
| **The reader's `Selector` passes over it** | Chosen. An edit is a new spelling, for which the history of declarations already has rules. |

A part becomes a member of its line when it is first looked for (`MemberPart`), so every reader has it: files, tables,
posts, Kafka, OpenTelemetry and log files. A member that has the very name still comes first. Only a text that is there and
does not fit makes a record no event. Whatever cannot be read is refused, as elsewhere.

A node of level 2 would take an index for a missing member, and an optional field for absent. So both forms wait for level 3.

## Left: one event for each item

`each "items"` is not built. It cannot be a spelling, since it must outlast the dropping of unread fields, and it changes how many
events a rule sees, so it needs a new version of the rule. Three things count on a record being at most one event of a type:

- A relayed record's ID goes on each of its lines (`RelayedEvents.addLine`), so items need IDs of their own.
- `salvageKeys` makes one drop of a wrong record. With an array that cannot be read, it must make a gap.
- The limits on a batch go by its bytes, and each item would repeat the outer fields.
