# Events over HTTP

## The problem

An HTTP client has no background thread. It cannot promise four times a second, and it may retry on another node.
It still needs exactly-once, and it must not hold up rules between its requests.

## Options

I compared these by reasoning, and built only the last.

| Option | Why not |
|---|---|
| The node feeds an emitter of its own | A retry on another node is a new source, so it counts twice |
| The node speaks the emitter's protocol in the client's name | A lane removes repeats only while a source is open, and an open source holds its frontier. Closing after each request loses the memory, and staying open stalls rules for 30 s. Events stamped on the way can also arrive late |
| **The lane stamps, and remembers** | Chosen |

The lane opens the source, stamps its events, and retires it, all in one log entry. A retired source holds no
frontier, and lanes already remembered retired sources' sequence numbers. So the log's format did not change.

## What I had missed at first

- **The node's own retries.** A node sends a post again when the lane fails over, so even a client without numbers
  needs them. The node lends each request a numbering of its own.
- **Numbers that start again.** With only a name and a sequence number, a restarted client's first events would be
  dropped as repeats, with a 200. So `sequence` is refused without an `incarnation`.
- **Undeclared events.** Dropping them at the node would let a later rule believe that it had no past, and raise
  false alerts. They are logged by name, without their fields.
- **Lanes get added.** A source's lane is chosen among those that the cluster began with, so that it never changes.

A time without a promise is refused rather than taken on trust: the cluster would not wait for that source, and a
timely event could arrive after its deadline had been judged.
