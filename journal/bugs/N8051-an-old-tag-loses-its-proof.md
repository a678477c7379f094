# N8051: after a stall, events with a tag could race all the same

State: fixed

**Found by** a model, when `bench/drain` had one suspect among 31,367 alerts after a pause of 300 s. Another model had 503 in a larger run. An earlier study had left one such suspect unexplained, in four runs of ten.

**How it showed.** A planted violation was reported as a suspect, for a race, though each of its steps carried the tag of the one before.

**Cause.** Since [N3403](N3403-a-tags-number-is-given-twice.md), `CausalTag.parse` gives no giver to a tag that is older than those in the process's table. Only `Event.after` with the text keeps it.
`bench` kept its tags as text for that very reason, and then parsed them. So did `Causality`, with a tag from OpenTelemetry's baggage. In calm nobody saw it, since bounds of a few milliseconds order such steps anyway. After 300 s they are 375 ms.

| Tags a second in the process | Proofs lost at an age of 100 ms | 200 ms | 400 ms | 700 ms |
|---|---|---|---|---|
| 60,000, as in that run | 0 | 0 | 0 | 6% |
| 200,000, as at full size | 0 | 4% | 76% | 88% |
| 500,000, as in the study | 14% | 85% | 86% | 89% |

Those are of the table alone, with 1,000 tags for each cell. No verdict was false: the cluster had no proof, and said so.

**Fix.** `Causality` passes the text, both to an event and onwards. So does `bench`, for its stories and for every settlement within 1.1 s of its hold.
**That changes the benchmark's load** to what its page says: about 2% of the events have 12 bytes more. Healthy settlements without a proof had also been races, which took a third of the shards' CPU in one run with such bounds.

**Test.** `OldTagsTest`, and an assertion in `PlanterTest`.

**Left.** An application that calls `after(CausalTag.parse(text))` still loses the proof, as N3403 says. In the benchmark's story of a closing account, the first hold is outside the chain of tags. A player that is over 50 ms late could make it race with the close, which has not been seen.
