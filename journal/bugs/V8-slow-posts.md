# V8: a post without a time was blamed for slow answers, a slow link or the post before it

State: fixed

**Found by** models on real processes: the check of promises under faults, and a tester of senders. One part came from new simulator seeds.

| How it showed: false violations, with no gap, when | Cause | Fix |
|---|---|---|
| Disks were slow, and a numbered client had to keep events back until it was answered | A slow answer was no trouble | An answer that takes over 1 s counts as turning a post away, so retries are awaited |
| A body or a TLS handshake took over 1 s | A post was dated from its last byte | It is dated from its first, or from the start of the handshake that it followed. The sweep waits for it meanwhile |
| A post was pipelined behind one whose answer was held back | The connection was not read until that answer | It is read until the next request has begun, which is then dated and waited for |
| A node that was still joining answered 503, and the retry was stamped as new | No lane waits for a node before the map names its process | A process keeps posts for its first 3 s, until it is ready, so they keep their times. One that then reaches judged time is late news, as in [N4](N4-bound-reaches-judged-time.md) |
| A post waited in the port of a node whose join took 3 s, and was dated from when it was read. A model found this in reviewing the row above | The port opens before the join, and arrivals were watched only after it | That time is a stall. So is the wait of a TLS handshake that is read just after any stall. That still failed one run of two, probably since a cold node accepts later than the 100 ms that a stall covers. So a new connection's first bytes have waited for as long as the kernel says |
| The same wait, before a TLS handshake. This was found by reading | A handshake was dated from when it was read | It asks the kernel too. `ArrivalsTest.andAHandshakeFromBeforeItWasAccepted` failed before |
| A node that was not ready after 3 s still answered 503 | See [N165](N165-slow-join-turns-posts-away.md) | |

The same change dates no post before the last answer on its connection. After a stall of the port, posts that followed one another used to race (part of V25).

The sweep waits 3 s for a handshake, a head or a body. It first waited 10 s for a body, which caused N30. Waiting for every open connection was the
first idea. A pool's idle connections would then have delayed every alert.

A line end after a body, which some clients send, first counted as the start of the next request. That would have dated it minutes too early.

**Tests.** `ArrivalsTest`, `SlowAnswersTest`, `UnawaitedPostsTest` and `UpAndNodeTest.aNodeThatIsJoiningKeepsAPostUntilItIsReady`. The testers' scripts pass.

**Cost.** Posts over slow links have wider bounds, so more of them race, and one that takes over 1 s is a `delayed` gap. Anyone who can reach a secured node's port
can delay the alerts of types that are posted without times by up to 3 s, by leaving handshakes unfinished.

A node that has just started answers a post up to 3 s later than it did.

**Wrong guess.** A test first asked lanes to wait for a node from its join. That would not have helped: the retry goes to another node before anyone hears of the 503. And a node that takes over 1.2 s to start would have counted as silent.
The test was replaced.

**Since then** a post is [dated from its last byte](../post-leases.md) again, unless the node stood still. Nobody waits for a handshake or a body.
