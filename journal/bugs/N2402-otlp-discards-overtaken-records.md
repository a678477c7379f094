# N2402: `otlp` answered 200 for records that it discarded

State: fixed

**Found by** a tester, which is a model, with these scripts in `finds/http`: `otlp_documented_java_snippet_loses_records.py`, `otlp_overtaken_batch_gets_200_and_is_discarded.py`, `otlp_missing_first_numbers_withdraw_old_violations.py`, `otlp_one_odd_value_loses_the_request.py` and `otlp_unlisted_type_gives_false_violation.py`. With the manual's own Java lines, 2 of 96,000 records were discarded.

| What went wrong | Cause | Fix |
|---|---|---|
| A record that a later one had overtaken was dropped | A hole in the numbers was a gap at once | The sender's promise waits at the hole for `--max-delay`. See [the decision](../otlp.md#waiting-for-missing-numbers) |
| A late or wrong record got a plain 200 | The cluster's receipt had only counts | It names the records, and the answer has `partial_success` |
| Missing first numbers withdrew violations from before the sender existed | The gap began at the last promise, which was 0 | A sender has a record every second or so. The gap reaches back 10 s for each number, and not past `slicewatch.start_ms` |
| One odd value in an unrelated log got its whole request a 400 | Protobuf's parsers refuse the whole message | A request that fails is parsed again, with such values marked as unknown (`OddValues`) |
| A declared type that `--types` lacked was ignored, which gave false violations | It might only be named like another feed's event | It is a gap for that type, if the receiver's token may emit it |

**Test.** `NumberedSendersTest`, `ExportHandlerTest`, `RelayedEventsTest`, `OtlpTest`.

**Cost.** Rules wait `--max-delay` at a hole that is never filled. A span that is only named like an emitter's event now makes gaps, until the event gets another spelling. With unlisted types, a node decodes each record twice.
Below level 2, and when a node's answer was lost, `partial_success` has only a warning and no count. The gap is there either way.
