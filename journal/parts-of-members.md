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

## One event for each item

`each "items"` is part of the declaration, and not of a field's spelling, since it must outlast the dropping of unread fields. The reader parses the array once, and `items[].sku` is one more
kind of part, which is forgotten at the next item. A record could already be several events, so numbers, repeats and drops needed nothing new.

| Question | Answer |
|---|---|
| May a running event gain or lose `each`? | No. A rule that counts on one event for a record would give false violations, so `apply` asks for a new name. That is simpler than a new version, whose old text would need the old reading too |
| One item is wrong | The whole record is. It is a drop for each item if all keys can be read, and otherwise a gap |
| `null` | No items, since Go writes an empty slice so. A missing array is wrong, as a missing field is |
| Each item repeats the record's fields, so a body's size bounds nothing | Items have a budget of their own. A post or a batch that is over it gets 413, and relays halve theirs. OpenTelemetry's receiver does not, so there the rest of the batch is a gap |

Each part used to copy its whole line, which made an array quadratic. Parts are now appended.

## Timed

`check` on three busy cores, one run each, in CPU-s for 30,000 and for 3,000,000 events. That was before paths were followed without a regular expression.

| Fields | Small | Large |
|---|---|---|
| Plain | 0.5 | 4.7 |
| One with `like` | 0.7 | 6.9 |
| `each`, with 3 items a record | 1.0 | 18.0 |
| `each`, with 10,000 | 0.9 | 17.2 |

An item costs about four plain events, whatever the array's length. The array is parsed into a tree, which the scanner of plain lines does not need.
