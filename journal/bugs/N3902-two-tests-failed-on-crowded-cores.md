# N3902: two tests counted on a quick machine

State: fixed

**Found by** a run of the `cli` tests at commit 28aa2bbc, at a load of about 100 on 32 cores. Each failed once. Both
causes come from reading the code beside the output, and neither failure was reproduced.

**`FeedNamesTest`.** A post without times got a `late` gap, so its violation was a suspect. It was the first post of its
types. Lanes wait only for types that have been posted, so rules passed its time while it was on its way. That is what
the product must say of a source that it could not know of, and `PostIntake` keeps the doubt to the post's own keys. The
test now announces the types first, with an empty post. Its assertions are the same.

**`EmitterCasesTest`.** `verdictsUpTo` gave none of three verdicts, and all three reached the next case. It slept for 1
s, broke the rule for one more key, and read up to that verdict. But shards do not wait for each other, so that verdict
can overtake those of a shard that is over 1 s behind. Nothing promises otherwise. It now first waits until `status`
shows the rule judged past its call in every shard. The assertions are the same.

`FeedNamesTest` failed in the same way once more, at 83d57ff5, before its change. In that run, at a load of about 140,
`ClientsTest.aBatchIsTakenOnlyAtTheClustersPosition` got suspects too. It dated a new log's first events 0.9 s ahead, and
so counted on two first calls taking less than that. It now opens the log before it reads the time.

**Cost.** None. The product is unchanged.

## Two more races, before 0.4.0

Each failed one run of CI. Both causes are by reading, and nobody else has read the changes.

- `ClientsTest.aBatchIsTakenOnlyAtTheClustersPosition` listed the verdicts once the last had come, and lacked the first. Shards publish in any order, so it now waits for both, and still demands exactly those.
- `UpAndNodeTest.aDrainThatIsCancelledEndsItsCommand` already skipped itself if the drain ended before the cancel. But the cancel then failed first, with "the cluster has no node 2". That one refusal now reaches the skip.
