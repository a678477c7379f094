# N8722: Kafka's audit took an empty answer for a loss, or failed on it

State: fixed

**Found by** a model that read the audit of [V9](V9-kafka-promises-too-much.md). A mock broker then showed both cases. That real brokers answer so rests on models' knowledge of Kafka: no quota or change of leader was run.

| Answer | Before | Now |
|---|---|---|
| No topic, as to a client that is throttled | An exception that is not retriable, which ends a relay that is reading IDs again | It asks again |
| No batch, and a high watermark that has not passed the offset, as from a new leader | A needless gap | It asks again |

Nothing passes the holes until the broker has said what they were, so asking again hides no loss.

**Not used.** Asking again after every empty answer. If the high watermark is past the offset, the batches may be gone for good, and the partition would wait for ever. That stays a gap.

**Test.** In `OffsetAuditTest`, `aThrottledAnswerSaysNothing` and `norDoesALeaderWhoseHighWatermarkTrails` failed before. The other two guard the other side.

**Left.** A client that is always over its quota may have every audit throttled, and its partition then waits.
