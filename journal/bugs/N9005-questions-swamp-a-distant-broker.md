# N9005: the Kafka command swamped a broker that was a few milliseconds away, and rules stood still

State: fixed

**Found by** a tester, which is a model, with a real broker and no fault: 48 idle partitions at about 6 ms in two runs of three, and every time with 100 at 20 ms or 3 at 80 ms. All partitions went silent, and events were refused as late.

**Cause.** To get past a frozen broker, each description of a topic was asked for again every 150 ms. The client serves one at a time, in two round trips. Once the queue took 150 ms it fed itself, and a look that takes a second counts as an outage.

**Fix.** `SharedQuestions` has one question under way for all callers. Those who come meanwhile share the next, since an answer must be newer than its call.
It asks again after 150 ms or twice the quickest answer so far, and then half as long again each time.

The audit of holes ([V9](V9-kafka-promises-too-much.md)) had the like fault: one round trip for each partition, in turn. Its questions to a broker now share a fetch.
A partition that finds no room in the answer is asked again, and is not taken for lost.

| Not used | Why |
|---|---|
| Give late callers the answer that is under way | A look must show that the topic was the same after the records were fetched |
| A cap on the questions under way | Frozen brokers could fill it |

**Test.** `SharedQuestionsTest`, on a fake clock, and `OffsetAuditTest.manyPartitionsShareRequestsAndOneThatFindsNoRoomIsNoLoss`.
The tester ran its scripts again: alerts came in 2 to 3 s with 100 partitions at 20 ms, with and without transactions, and 3 at 80 ms passed.
On four cores that builds shared, one run with transactions took 21 s and had late records, and one with a paused broker took 10 s. Neither had a queue of questions.

**Cost.** A look may wait for two descriptions. Two frozen brokers cost 375 ms in place of 300.
