# V19: a stale promise reopened a source that had closed

State: fixed

**Found by** models three times: in reviews of the server and of the feeds, reproduced on real processes, and by new simulator seeds.

**How it showed.** A promise sat in a paused node while its source closed through another. It then opened the source again, which stayed silent and blinded its rules for good.

**Cause.** Any post without repeated events counted as news.

**Fix.** A post with no new events opens an ended source only if its promise is later than any that the source can have sent before: its last one, and for a clean close also 1 s after the close. That time is in the log and
in the receipt. Comparing with the last promise alone, as a trial did, misses a promise that the close overtook and that was never repeated.

**Tests.** `OwnTimesTest`. The server's script passes.

**Cost.** A client that goes on with the same incarnation after `close=true` is not awaited until it sends an event, or for up to 1 s.
