# N2406: OTLP's repeats counted twice, and new records passed for repeats

State: fixed

**Found by** a tester, which is a model, with `finds/http/otlp_span_repeated_within_a_request_counts_twice.py` and `finds/http/otlp_retry_counts_twice_or_new_record_is_dropped.py`.

**Cause.** Equal records of one request were numbered as two. Hashes were kept only in one receiver's memory, so a second receiver counted a retry, and a restarted one dropped all that was older than its predecessor's latest record.

**Fix.** A span with an ID counts once in a request. A second equal log is a gap, since it may be either. From level 2, the lane's primary also keeps hashes, of all receivers (`RelayedIds`). See [the decision](../otlp.md#repeats).

**Test.** `ExportHandlerTest`, `RelayedLogsTest`, `OtlpTest`.

**Cost.** 8 MiB in one lane's primary. After a failover, a record that is no later than another receiver's latest is a gap, and is named in `partial_success`. One receiver alone meets that only if it has restarted too.

**What failed.** The IDs were first a new part of `Post.Relay`. That message has a compact form, which cannot gain a part. They travel in the place of a tag's giver, in lines that have no tag.
