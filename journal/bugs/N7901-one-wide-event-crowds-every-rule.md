# N7901: one event with a wide bound gave every rule a `crowded` gap

State: fixed

**Found by** a model's check of records, on three nodes of 1 GiB at 58,000 events a second, with one node paused.

**How it showed.** One post of 21 events, with a bound of 0.88 s, gave about 35 rules eight gaps and 443 inconclusive verdicts. Most of those rules did not use its type.

**Cause.** A pass was weighed as if it sorted every event within its widest bound. When that is too much, rules are tried on their own types alone. But a batch with over 16 types kept one count and one bound for them all, and that cluster had 51.

**Fix.** The sieve's passes are [weighed by what they decode](../sketches.md). And in a batch of many types, the 16 with the widest bounds keep their own.

**Test.** `OneWideEventTest` and `SketchesTest`. The check then had no such gap, in one run.
