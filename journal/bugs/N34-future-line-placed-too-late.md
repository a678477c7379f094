# N34: a line from the future at the end of a post was placed after its source's next events

State: fixed

**Found by** a model that was asked to break the fix of [V33](V33-future-line-moves-others.md), which caused it. No release has it.

**How it showed.** A payment with a wrong hour was refused, and an audit that its source sent next reported it as unpaid.

**Cause.** I logged the drop in the middle of its stretch, to keep its keys for up to 2 s. Rules doubt only what comes after a drop's place.

**Fix.** It is logged at the start, with the whole stretch as its bound.

**Tests.** `OwnTimesTest`, whose expected place was the middle, and is now the start.

**Cost.** A stretch of over 1 s is a gap for the whole type. With Kafka's default delay, that is nearly every record from the future.
