# Values that a feed cannot read

## The problem

Debezium's placeholder, a Protobuf `Any` and a number beyond 64 bits in OTLP are values that are there, but are not known. They were judged as data, read as absent, or spoilt a whole record or request. The command that meets one does not know which fields rules read.

| The command writes | Why, or why not |
|---|---|
| Nothing, or null | An optional field is silently absent, which gave a false violation |
| A record that cannot be read | One unread column would make every update a gap for all types |
| An empty array or object | It fits no field, but a path into it is absent, and an empty array's sum is 0 |
| **`["@unknown"]`** | Chosen. It fits no field, and the reader gives it for any path into it too. So only an event that reads it is a drop, by its keys |

A node of 0.2.0 takes it for an ordinary array, which differs only for paths into it. In a file such an event is a drop too, and no error, since nobody could mend it.
