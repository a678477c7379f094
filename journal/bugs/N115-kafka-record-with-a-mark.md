# N115: a Kafka record that started with a byte-order mark was a gap

State: fixed

**Found by** a model that produced files as Windows saves them. baf7057 has it too.

**How it showed.** The record was called bad, so its violation was not reported. The same bytes were accepted as a post.

**Cause.** Files and posts took the mark off, and relayed records did not.

**Fix.** They do now.

**Test.** `RelayedEventsTest.aRecordMayStartWithAByteOrderMark`. **Cost.** None.
