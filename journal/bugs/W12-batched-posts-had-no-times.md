# W12: senders that batch could not give times, and were accused falsely

State: fixed

**Found by** a model that used the product with its default settings.

**How it showed.** Two senders posted a batch every 100 ms, one of holds and one of the captures that came 5 ms later. Of 200 holds that were all captured, 85 were violations.

**Cause.** A `time` needed `source`, `incarnation`, `sequence` and a promise a few times a second, which a log shipper or a webhook cannot give. The error told them to leave
it out. Each event was then stamped when its batch arrived, so a capture often came before its hold.

**Fix.** With `max_delay_ms`, any post may give times. Otherwise it stays a post without a promise, so it has the lease, the watermark, the retries and the gap of those.

- `SenderDelays` keeps each of its types behind the watermark by the delay and twice the error: once for a slow clock, and once for the bound. The desk tells every lane that
  takes posts, since the next sender's name may choose another.
- The gap after trouble starts earlier by as much, and so does that of a line whose time cannot be read or is from the future.
- Each source in a post gets its own incarnation, since events of one incarnation never race, and a collector's sources have a clock each. Lines with no source race with each
  other, as in a Kafka partition. A node lends a used incarnation only if all its events so far are provably earlier by their bounds.

| Weighed | Why not |
|---|---|
| Stamp on arrival, with the delay as the bound | A bound over 1 s is a gap, and under that, most true failures in a batch would be suspects |
| A source for each sender, whose promise is its arrival less the delay | A sender with nothing to say posts nothing, and would be silent. Many have no name |
| One setting for the cluster | It would delay every rule, and the sender knows its delay where the operator may not |
| Also delay the types that share a rule, as the watermark does | It would spare another sender's first post, but delay rules that use none of this sender's types |
| One gap from the longest delay of any type | For the other types it would reach into judged time, and withdraw true violations |
| Keep the longest delay for 7 days, as a posted type is | One mistyped number would delay alerts for a week. A shorter one now replaces it after an hour |

**Tests.** `BatchedPostsTest` has batches that overtake each other, the order within a post, retries, a late event, unreadable lines and a power cut of each node.
`SenderDelaysTest` has the hour, and `OwnTimesOverHttpTest` the parameters. The simulator's random clients do not use this form.

**Cost.** Alerts of those types come later by the delay and 100 ms. One source's events in two posts without numbers race if they are within 100 ms. The first batch of a
type may be late, unless an empty post has announced it.
