# L6: keys, source names and lists of types filled lanes and shards

State: fixed

**Found by** models, in reviews of the cluster's and the server's code and of what the docs admit. Each part was then reproduced on real processes or in a unit test.

**Cause.** Every pair of an `Idempotency-Key` and a source name, and every producer name of a Kafka topic, became a whole source of its lane. Events in the log named it
by number, so it had to stay, with its types, until the log was trimmed. Nothing counted that.

| How it showed | Fix |
|---|---|
| After 405 posts of 1,000 sources the head took 86 MB, or the heap was full, and no node started again | A post's entry spells out its types and sources (`Note.Types`, `Note.Passing`), so reading it needs no state. One source stands for the numbers of a whole post, and goes to the receipts without waiting for a trim |
| After 7,188 batches of mixed types, or 9,000 producers, a lane answered 429 for ever | That source knows types only by name, and only if its client numbers its events. Of a relayed log's producers the lane keeps only the last times that the frontier has not passed |
| A retry was applied twice after 600 other keys, or after 560,000 in five minutes | One receipt for each key. A receipt is dropped only when it is over 10 minutes old and 500,000 are newer. At a million young ones, new keys get 429 |
| Shards kept a table as long as the lane's greatest number, 300 MB after three days, and the number overflowed | A batch names a post's sources itself. So it does for emitters past the 1,048,576th, whose numbers may therefore come round again |
| Each instance that a keyed post opened pinned 300 bytes of heap | A keyed post borrows its node's incarnation, as a plain one does. Its receipt keeps the tag for a retry |
| A source name of its own for each event pinned about 200 bytes of heap for each live instance, which no budget counted | The table of sources counts in the rows' budget. Two nodes of 1g refused events at 506,000, and took them again 90 s after the rule was removed. A table never shrinks, so a node that is full begins a new one every two minutes |

A head over 16 MiB is compressed, so that a lane that an earlier release has filled fits in a message. Its first start still needs the heap for those sources.

**Tests.** `ManySourcesTest`, `SourceTablesTest`, `RetriesTest`, `RouterTest`. The scripts that showed it pass. No test opens a folder whose head an earlier release had filled: the test builds that head in memory.

**Designs that were dropped.** Backpressure on the number of ended sources needs a trim to end it, and a Kafka partition that is held back can be what prevents the trim. Numbering
keyed posts as plain ones loses the key, which `RefusedPosts` and `wasOvertaken` need. So the part keeps the key, and the loan travels beside it. A post that was refused and comes again gets no loan: it may
be older than others that had it.

Forgetting idle sources must be the same in every replay, because later notes name those that stay. It is therefore done when a frontier is applied, and not by the primary.

**Cost.** Entries and heads are version 4, and batches version 5. Each post logs its used types again, about 25 bytes a field. A lane takes at most about 1,700 new keys a second for long. Receipts take up to 11 MiB,
twice on a primary. Emitters past a lane's first million are named in every batch. Speed was not measured.

## A key under another first source

It got 200, not 422, since the first source chooses the lane and is part of the receipt.

**The first fix** claimed the key in a lane that the key chose, before the post went to its own. That cost a round trip for each keyed post, and 1.5 MiB in each lane's head. The answer was still 200 if that lane was silent, applied backpressure or had just failed over.

| Way | Why not |
|---|---|
| Choose the post's lane by the key | A refused post that is mended under a new key would reach another lane, and stay a gap. Receipts from before an upgrade would be out of reach, so a retry would count twice |
| Ask all other lanes for their receipts | A cluster may begin with 128, and two posts at once would both pass |
| Answer 503 unless the claim is committed | Each keyed post waits for two commits in turn, and one lane's fault refuses every source's posts. Only a client that reuses keys gains |

**Fix.** Each source has its own keys, which is what the receipts always meant. The same key under another first source is a new post, at all times, so its 200 is true. A retry has the same body, and so the same first source. Two services that both count their keys from 1 no longer refuse each other's posts.
The claims are deleted. A lane still answers those of a 0.3.0 node, which would otherwise wait 0.3 s.

**Tests.** `IdempotencyKeysTest`, and `RefusedPostsTest.eachSourceHasItsOwnIdempotencyKeys`. They replace tests that wanted 422 for another source.
