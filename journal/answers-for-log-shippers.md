# Answers that a log shipper can act on

## The problem

A post's answers were designed for a client that reads them: it mends a 400, and does not resend after a 422. A stock shipper reads
only the status, retries any error, and sends whatever its files hold. In a model's trial with syslog-ng, retries of 422 gave 36 false
violations, and each ordinary log line cost its whole batch. See [N5053](bugs/N5053-error-status-applies-part-of-a-post.md) and
[N5054](bugs/N5054-one-foreign-line-loses-the-batch.md).

## A post of which some events are refused

The options were compared by reasoning, and only the chosen ones were built.

| Option | |
|---|---|
| Take nothing, and answer 422 | One late line would make a gap of its batch, at every retry |
| Know a retry by a hash of its body | Two true refunds with times in whole seconds have one body, so a true alert is lost. Shippers may also cut a retry's batch anew |
| **200, with the refused lines** | Chosen for a post with no key or numbers. The others keep their 422, since their retries are safe. So does a post that was wholly refused |

## A post whose outcome the node does not know

After 8 s with no word from its lane, a node said 503, though the post might be in the lane's log.

| Option | |
|---|---|
| Make sure that it is never taken | The node cannot reach the lane, which is the trouble |
| 202 | A shipper would drop events that may be on no disk |
| Keep the 503, or use 504 | A retry's second copy lies in a `delayed` gap, so it makes no false violation. But no client could rely on "an error took nothing" |
| **Close the connection with no answer** | Chosen. Every client already has to handle that, since a node may die. It costs the message that named the lane |

A 503 remains where the post was never sent. One flag on the call decides, and it is set before the post is passed on. So a
time-out, a failed second reading and a bug's 500 are all covered. The gaps that go with a post used to be sent beside it, and a failure of
theirs gave an error for a post that was taken. They now go first.

## Lines that are no events

I first meant to ignore every line without `event`. But a container's log wraps the event in a string, and a sender may write `Event`. Ignoring
those would lose events with a 200. The old test for a gap, a type's name anywhere in the line, would fire on "order 7 was refunded". So the name must
stand as a whole string, or after `event=`.

A wrong event still costs its post a 400, unless the post has `max_delay_ms` and no key. Other clients can mend a post, and rely on that.
The wrong line is logged as refused, in a post of its own. Marking it as dropped within the same post would be simpler, but a drop did
happen, so a mended copy would count twice.

Posts are now read record by record, by the decoder that relayed logs use. That removed the decoder of whole bodies, a second parse for
the names of undeclared events, and two ways of cutting up a refused body.

## Figures

Six shippers posted batches of about 20 refunds to three nodes on three cores, and retried every error at the next node. Each try had an event of its
own, which showed whether it was applied. One node was paused for 2 s, two for 11 s twice, and one was killed. This is one run each. The old
code got no foreign or wrong lines, since it would have refused every post.

| | 0.3.0 | Now |
|---|---|---|
| Tries with an error status | 262 | 115 |
| Of those, applied | 193, of which one had a 503 | 0 |
| Tries with no answer | 40 | 7 |
| False violations | 0 | 0 |
| Double refunds that were not reported | 0 of 409 | 0 of 563 |

The old code had no false violation here, since these faults are gaps. It had them when the shipper itself was late.

| Decoding, in ns a line: the best of 15 rounds, in two runs on a busy machine | 0.3.0 | Now |
|---|---|---|
| A post of one event | 1,206 and 1,216 | 1,065 and 1,273 |
| A post of 1,000 | 344 and 241 | 487 and 346 |
| A post of 1,000 lines with no `event` | Refused | 2,142 and 2,330 |

So large posts decode about 40% more slowly, since their bytes are passed over once more and copied.
