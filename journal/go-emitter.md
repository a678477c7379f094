# The Go emitter

Go had only HTTP. A synchronous post took 12 ms, and two senders that batched gave 85 false violations in 200 holds.

| Weighed | For | Against |
|---|---|---|
| The binary protocol and the spool's ring | No agent, and no system call in `Emit` | Clock bounds, failover and moves, about 5,000 lines, would be written twice |
| Numbered posts with promises | No agent | A kill loses the buffer, which is the gap that fleets meet most |
| The agent's files, as Python and Node write them | A kill loses nothing. No goroutine, and no network code | One `write` for each event, and an agent on each host |

The files won. Handing the write to a goroutine would make `Emit` cheaper, but an event whose `Emit` had returned could then be lost with no gap.

- Fields are values with a kind, as in `log/slog`, and not a map, so that `Emit` does not allocate.
- `encoding/json` replaces invalid UTF-8, which would make two keys one. Such a value is written as `[null]`, and is a gap.
- Package `time` hides the monotonic clock's origin, so the moment takes a real system call. Package `net` brings in cgo by default, so the socket is made with `syscall`.
- Python looks at every event whether its spool was deleted. Go looks each 100 ms: the deleted source is silent, so its gap covers those events.

`ClientCasesTest` puts all four clients through the same cases. They agreed at its first run.

## Speed

`Emit` holds a lock for one write to the file. It allocates nothing without a tag, and took 1.6 to 1.7 µs in three runs of `go test -bench .`: one goroutine, three fields and no agent.
