# N5450: a Kafka record that may have been a repeat still counted

State: fixed

**Found by** a tester, which is a model, among the fixes for 0.4.0. No release had it in this form.

**How it showed.** One payout that was replayed from beyond `--id-window` broke `at most once` under `per all`. A new one was blamed for lacking an optional field that it had.

**Cause.** [N5151](N5151-repeat-beyond-the-window.md)'s fix cut such a record down to its type and time, and relied on the missing keys to make it a gap. An event with no required field was then whole.

**Fix.** The record is wrapped in a member `@doubted`, for which `RecordDecoder` gives neither an event nor a drop with keys. A drop would count too.
OTLP's mark, an unreadable tag, was not used: `kafka` may have been told that no member is the tag.

**Test.** `DoubtedRecordTest` and `PartitionIdsTest`, written after the fix. The tester's two cases on real processes showed the bug before, and pass now.

**Cost.** One comparison of 12 bytes for each record.

The first fix only added that member beside the others. The tester then showed that a node of 0.3.0 ignored it, and counted the record (N5455). Wrapped, it has no type for such a node, which makes a gap for all.

**Left.** Nothing.
