# N2403: dismissing the `sampled` gap by its ID gave false violations for ten minutes

State: fixed

**Found by** a tester, which is a model, with `finds/http/otlp_dismissed_sampled_gap_gives_false_violations.py`. The gap's own verdict advises that command.

**Cause.** The gap reaches ten minutes ahead, so its dismissal covered records that did not exist yet. Only `--all` had the lane log it again.

**Fix.** Any dismissal does. The receiver's promise rises only in a batch that repeats the gap, so no time passes without it. No other gap ends over 1 s in the future.

**Test.** `SampledFeedTest`. **Cost.** Dismissing any gap gives each sampled rule one more `inconclusive`.
