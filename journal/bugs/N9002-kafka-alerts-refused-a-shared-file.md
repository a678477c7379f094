# N9002: `kafka-alerts` refused a client's file that had a consumer's settings

State: fixed

**Found by** a tester, which is a model. It came from the fix of [V9](V9-kafka-promises-too-much.md).

**Cause.** `Brokers` made a consumer's settings for the audit of holes, which refuses `auto.offset.reset=earliest`. That command reads no records.

**Fix.** They are made when the audit first connects.

**Test.** `AdminTimeoutsTest.andSettingsThatOnlyAReaderMustRefuse`, and the tester's script.
