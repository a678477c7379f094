# N5153: the Collector retried after a restarted receiver had stopped waiting

State: fixed

**Found by** a tester, which is a model, with a stand-in that has the Collector's default backoff and ten senders.

**How it showed.** After a restart of 13 s, well within the source wait, 22 and 14 of 30 planted violations came. The other records were late.

**Cause.** `OpenExports` waited 6 s, which is the longest pause of the SDKs. The Collector pauses for 5 s at first, and in the end for up to 45 s. A pause of the receiver had the same limit, and a 503 had no wait at all.

**Fix.** After any trouble that fails requests, the wait is the longest pause that the Collector can have reached: 7.5 s and one and a half times the trouble, up to 45 s, and 1 s for the request.
A pause of under 5 s fails none, and is waited for as before.

A successor must know how long the trouble has lasted. A flat 46 s would have delayed all alerts that long after each quick restart. The bookmark bounds the records' times, so it cannot be the clock too.
The log's position had no meaning yet, and now also rises to the time up to which all requests are dealt with. That lasts through a second crash, and needs nothing new of the nodes.
Since a running receiver now moves its position five times a second, a second one of its name asks again where it first finds that.

**Test.** `ReceiverLogTest`, whose cases for a successor and a long pause failed before. With the stand-in, restarts of 13, 19 and 25 s gave all 30 violations.
The first run after the fix counted 25. The script counted as soon as the last order's verdict was stored, but shards now judge all 30 at once, in no order. A later run showed 16 at that moment, and 30 five seconds later.

**Cost.** Alerts wait about 12 s after a restart of 2 s, where they waited 6 s, and 46 s after one that follows a receiver of 0.3.0. While a receiver keeps answering 503, they wait up to 5 minutes.

**Left.** A Collector whose backoff has been lengthened needs a `--max-delay` that covers the difference. A numbered sender whose retry comes after the source wait is silent until then, so its violations are first suspects. No real Collector was run.
