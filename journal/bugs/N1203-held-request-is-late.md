# N1203: a numbered sender's first request can be late by the receiver's own delay

State: fixed

**Found by** a model tester, on real processes with busy cores.

**How it shows.** Under `otlp --numbered --max-delay 2s`, a new sender's first records were sent to the receiver when they were 1.5 s old, and were refused as late. Their true violation was not reported as one.
Late events are a gap, and withdraw what they could have averted, so no false violation stands.

**Cause,** by reading. Only the receiver's own source holds rules for a sender that the cluster has not met. `ReceiverLog.step` promised the present less the delay, and took no account of requests that were still being read or relayed.

**Fix.** It promises from the arrival of the oldest request that has no answer yet (`OpenExports`). A request counts once its token has been checked, so a stranger holds nothing up.
A sender that stalls in mid-request delays the rules until the server cuts it off, after 30 s. Time that a request spends in the kernel, while the whole receiver is paused, still counts against `--max-delay`.

**Test.** `ReceiverLogTest`. On real processes it had shown once in three runs, so those runs cannot show that it is gone.
