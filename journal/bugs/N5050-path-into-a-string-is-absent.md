# N5050: A path into a string or an array passed for an absent field

State: fixed

**Found by** a tester, which is a model, from a public report that Debezium sends a JSON column as a string. With
`status: optional text from "details.status"`, a `details` that was a string or an array left `status` absent. The event's `if`
then ignored the record, and a capture that had happened became a false violation, in `check` and in every feed.

**Cause.** The scanners entered only objects, and a name that they had not met was absent. Only the marker that feeds write for
an unknown value had a check of its own.

**Fix.** When a name with dots is not found, `Members.find` goes through the members on its way. A string or a cell that holds a JSON
object is opened, at any depth. Null, `""` and `[]` hold nothing. Any other value is an error, and so a gap in a feed. That replaces
the marker's check. A sum reads an array in a string too.

| Option | Why not |
|---|---|
| Refuse strings too | Every `jsonb` column, outbox payload and container log would be a gap |
| Read an array of one object | The rule would work until the first array of two |
| Call text absent unless it looks like JSON | Base64, logfmt and a cut-off head would still pass for absent |
| Open each string while scanning | Records that no rule reads would pay for it |

**Test.** `PathsIntoTextTest`, of whose 27 cases 18 failed without the fix.

**Cost.** A feed whose member is sometimes an object and sometimes plain text, as an OTLP body may be, now has a gap for the
text. Another part of the event's `if` can exclude such records.
