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

## The cluster's own delays

An event stamped on arrival was late by as long as the cluster had kept it out. A `capture` that waited out a 20 s outage
missed its hold's deadline, and the docs only warned of it. `DelayedPostsTest` has the cases.

| Option | Why not |
|---|---|
| Date retried events back to the start of the outage | Then a `hold` is too early, and misses its deadline the other way. No single time is right |
| An ordinary gap over the outage | It adds events that may be missing, and still judges the stamped one where it arrived. A `hold` from before a `close` would be a violation in every world |
| Log such events as late, by their keys | Sound, and exact for other bindings. But for 15 s after any fault every post would lose its fields, and never reach the rows |
| Mark single events as delayed, and doubt only their bindings | The most exact. It needs a flag through the router, the engine and the scout. Not built |
| **Hold the posted types' frontier, and make a gap of unknown order only if a post comes** | Chosen |

My first plan watched only the lane's own commits. But a post can be stuck in any node, while its lane is healthy. And the
map marks a node as down seconds after the frontier has passed the deadline. So the lane asks every node five times a
second, and the posted types' frontier never passes the oldest answer. That is inside the usual 300 ms of slack, so it
costs no latency, and a cluster without such clients sends nothing.

The first version held the frontier for as long as posts were refused. But a held rule pins the log, so a full disk and a
client that kept retrying would have waited for each other for ever. I found that by reading, when checking backpressure
for deadlocks. The wait now turns into a gap after 30 s.

The price: for a client that posts all the time, each fault is a gap for every binding of its rules. A rule that never
forgets then needs `gaps dismiss`. `on_arrival=true` keeps the old meaning for clients that want it.
