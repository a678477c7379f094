# L6: keys, source names and lists of types filled lanes and shards

State: partly fixed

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

**Fix.** The node first claims the key in a lane that the key chooses (`KeyClaims`). If another source has it, the post is marked, and its own lane takes it only as a repeat.
Receipts are as they were, so no retry can count twice or be refused for this. The claim is answered before it is committed. A node waits 0.3 s for the answer, and then stops waiting for that lane until it answers in time, or for 5 s after its last miss.

| Way | Why not |
|---|---|
| Choose the post's lane by the key | A refused post that is mended under a new key would reach another lane, and stay a gap. Receipts from before an upgrade would be out of reach, so a retry would count twice |
| Keep the claim as a second receipt | It would halve the keys that a lane remembers |
| Ask all other lanes for their receipts | A cluster may begin with 128, and two posts at once would both pass |

**Tests.** `KeyClaimsTest` and `RefusedPostsTest.anIdempotencyKeyIsNotGoodForAnotherSource`. The first replaces a case of `RetriesTest`, which had one lane and no node.

**Cost.** One more round trip for each keyed post, and a scan of up to 1 MiB in the key's lane. Up to 1.5 MiB in each lane's head and state. Two sources that chose the same keys now get 422.

**Left.** The answer is still 200 if the key's lane was silent or applied backpressure at either use, or failed over within about 0.1 s of the first. Both bodies are then applied once, so nothing is lost or doubled: each source has its own receipt, a retry finds that whatever the claim says, and no change of rules alters a body's first source.
A node that cannot reach that lane cannot know, and refusing instead would let one lane's fault refuse every source's posts. `KeyClaimsTest.aKeyIsGoodForOneBodyEvenWhileItsLaneIsSilent` is expected to fail.

**Why it stays.** Take two runs in which the key's lane and another are cut off. In one, that other lane took the key under another source just before. The node and the post's own lane get the same messages in both, so they must accept both posts or refuse both.
The only fix is therefore a 503 for every keyed post whose key's lane is silent, which `KeyClaimsTest.aSilentLaneRefusesNoPostOfAnotherAndDelaysOnlyTheFirst` forbids. Each such 503 is a `delayed` gap for clients that did nothing wrong, and only a client that reuses keys would gain. It was not built.
