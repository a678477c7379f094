# N1203: a numbered sender's first request can be late by the receiver's own delay

State: open

**Found by** a model tester, on real processes with busy cores.

**How it shows.** Under `otlp --numbered --max-delay 2s`, a new sender's first records were sent to the receiver when they were 1.5 s old, and were refused as late. Their true violation was not reported as one.
Late events are a gap, and withdraw what they could have averted, so no false violation stands.

**Cause.** Only the receiver's own source holds rules for a sender that the cluster has not met. `ReceiverLog.step` promises the present less the delay, and takes no account of requests that are still being read or relayed.

**Likely fix.** Promise from the arrival of the oldest request that has no answer yet.

**Test.** None.
