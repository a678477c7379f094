# Events over HTTP

## The problem

An HTTP client has no background thread. It cannot promise four times a second, and it may retry on another node.
It still needs exactly-once, it must not hold up rules between its requests, and a delay inside the cluster must not be
blamed on it.

## Who stamps and who remembers

I compared these by reasoning, and built only the last.

| Option | Why not |
|---|---|
| The node feeds an emitter of its own | A retry on another node is a new source, so it counts twice |
| The node speaks the emitter's protocol in the client's name | A lane removes repeats only while a source is open, and an open source holds its frontier. Closing after each request loses the memory, and staying open stalls rules for 30 s |
| **The lane opens the source, logs its events and retires it, in one entry** | Chosen. A retired source holds no frontier, and keeps its sequence number |

What that needed, and I had missed at first:

- **The node's own retries.** A node sends a post again when the lane fails over, so it lends each unnumbered post a numbering.
  Events of one incarnation never race, so it lends a used one only to a post that provably came after its last event.
- **Numbers that start again.** With only a name and a sequence number, a restarted client's first events would be
  dropped as repeats, with a 200. So `sequence` is refused without an `incarnation`.
- **Undeclared events.** Dropping them at the node would let a later rule believe that it had no past. They are logged by name.
- **Forgetting.** The lane kept the 10,000 retired sources that it had opened last, and took any other for new. After 44,000 other
  sources, a retry was counted twice. Sources now leave by last use, and leave a 16-byte receipt, and later an 8-byte hash that
  is enough to refuse the retry. An `Idempotency-Key` is an incarnation whose first sequence number is the body's hash, so it
  needed no table of its own. Only a key that is used under two sources [does](bugs/L6-keys-and-names-fill-lanes.md).

## When a post happened

Release 0.1.0 stamped a post when its lane took it, and called that exact unless the cluster had been in trouble for over 1 s.
Both halves failed. A node paused for 0.6 s, just before a deadline, gave a false violation in three tries of three. And eight
clients that posted to one healthy lane, 600 times a second, made 13,067 of 13,920 true violations inconclusive: the lane asked
the nodes for signs of life only when no entry was in flight, and so took them for silent.

Now the node gives each post the stretch in which it arrived, and tells lanes up to when it has passed its posts on. The same
pause gives suspects, and the same load, at 695 posts a second, gives 13,920 violations.

| How the node knows that a post had not arrived yet | |
|---|---|
| A tick of the port's loop, every millisecond | Sound, but it wakes an idle node a thousand times a second, and any scheduling delay makes a client's consecutive posts race |
| The kernel's time since the last data, plus its tick | Sound, but the tick is 4 ms here and up to 10 ms, so each answer would have to wait two of them for the next post to be provably later. A post takes 5 ms in all |
| **The kernel's time, less its tick, and a 40 ms tick of the loop for stalls** | Chosen. A wait within the kernel's tick counts as time on the network, which no node can know either. The loop's tick also sees a paused virtual machine, whose kernel received nothing |

A client's posts must keep their order across nodes, lanes and tags. Remembering each source's last time fails when a post has
several sources, because it goes to one lane only. So the answer waits until the post's time has passed on every node's clock.
That needs no state. In 1,000 pairs of posts from two sources, each on a new connection to the next node, none raced.

## Retries

[Leases, a watermark and one gap](post-leases.md) have since replaced the wait that is chosen here.

I had hoped that bounds would replace the wait for retries. They cannot. After a node dies, or answers 429, the client's next
try is a new request, and nothing in it says when it was first sent. `DelayedPostsTest` has the cases.

| Option | Why not |
|---|---|
| Date retried events back to the start of the trouble | Then a `hold` is too early, and misses its deadline the other way. No single time is right |
| An ordinary gap over the trouble | It still judges the stamped event where it arrived. A `hold` from before a `close` would be a violation in every world |
| Doubt only the bindings of the posts that arrive | The most exact, but every such binding would report `inconclusive`, failing or not. Not built |
| **Hold the posted types' frontier, and make a gap of unknown order only if a post comes** | Chosen |

The wait was 15 s after any trouble. It is now as long as the trouble lasted, unless a node is gone. A held rule pins the log, so a
full disk and a client that kept retrying would wait for each other for ever: after 30 s the wait turns into a gap.

The price: for a client that posts all the time, each fault of over a second is a gap for every binding of its rules.
`on_arrival=true` keeps the old meaning for clients that want it.

## Refused posts

One inexact amount refused a post of three payments, and all three then timed out as violations.

| Option | Why not |
|---|---|
| Take the right lines | A client that mends the post and sends it again would count them twice |
| Log the events as dropped | A dropped event did happen, so with the mended post it is "paid twice", a false violation |
| Log them as refused, which may or may not have happened | Sound, but a client that mends its post at once is left in doubt |
| **The same, after 0.7 s in which they may come again** | Chosen. That is short enough for the mended post to keep an error bound from its first arrival |

Without numbers or a key, only its content says that a post is a mended one. A single refused deposit followed by another deposit
to the same account must stay a gap, so the new post has to repeat at least one right line, and all of them.

## Cheaper single posts

A profile of single posts showed the messages between the desk and the lane, the notes in each log entry, and a timer for each call. Those messages and notes now have compact forms, a source's declaration is cached, and callers share one timer.

| Three nodes of one core, with a profiler | Posts/s | Connections | CPU-s per million |
|---|---|---|---|
| Before | 8,500 | 600 | 160 to 170 |
| After | 24,000 | 3,000 | 85 to 90 |

The loads differ, and a higher rate makes larger batches, so not all of that gain is the code's. The target of 50 is not met.
Of what is left, the port's thread takes 42%, half of it in `recv` and `writev`, the lane 17%, the request's virtual thread 12% and the desk 8%. Handling small posts on the port's thread would be the next try.
