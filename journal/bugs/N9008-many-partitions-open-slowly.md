# N9008: a takeover of 200 partitions took two minutes, and records were refused as late

State: fixed

**Found by** a tester, which is a model, with a real broker 40 ms away and `--id-column`. After a kill, 2,448 of 11,009 records were late. With no distance none was, and it took 13 s.

**Cause.** Opening a partition takes four to six questions, and Kafka's client serves them one at a time. They passed its timeout, and began again.

**Fix.** `GatheredCalls` makes one call of the questions of a kind that come within 20 ms: offsets, notes, settings and greetings.

**Not used.** [N9005](N9005-questions-swamp-a-distant-broker.md)'s one question at a time. These go to particular brokers, so a frozen one would hold up every partition.

**Test.** `GatheredCallsTest`. The tester's script had no late record in one run after the fix. All partitions were on time only after 61 s there, on cores that another cluster shared.

**Cost.** Each such question waits 20 ms.

**Left.** Each partition still reads its IDs again through a consumer of its own. A first start at a distance, which took 53 s for 200 partitions, was not timed again.
