# N2408: the OTLP receiver's own delays made records and alerts late

State: fixed

**Found by** testers, which are models, with `finds/http/otlp_paused_receiver_makes_records_late.py`, `finds/http/otlp_request_with_many_senders_cannot_keep_up.py` (N2414) and `finds/feeds/otlp_record_after_close.py` (N3204).

| What went wrong | Cause | Fix |
|---|---|---|
| After a pause, requests that had waited in its sockets were late | It promised from the present on waking | After a stall, an outage of the cluster or a restart, its promise stands still for as long again, up to 6 s |
| A request with 300 senders took 30 s | They were relayed in turn, with two commits each | 128 go side by side, and positions are remembered for 30 s |
| A heartbeat after `slicewatch.close` left its sender silent | The next batch opened the source again | The close is kept in the bookmark, and later batches close too |
| `sources` gave the receiver 89 million events | Its position advanced at random, to show up a second receiver of its name | The bookmark's lowest bits are random instead |

**Test.** `ReceiverLogTest`, `NumberedSendersTest`. **Cost.** Alerts come up to 6 s later after such a stall.
