# N662: a delay that was stated before its type was declared was forgotten

State: fixed

**Found by** a model that tested the fix of [W12](W12-batched-posts-had-no-times.md) on real processes, before it was released.

**How it showed.** A sender had always posted a type with `max_delay_ms=10000`, which was ignored. A rule for it was then applied. The next batch, 6 s old, got a 422 after five false violations.

**Cause.** Only declared types were given delays, so that a client could not fill the lane's state with names.

**Fix.** Undeclared names get them too, within the lane's limit of 256 posted names. When a change declares an event, it takes the delay of its spelling.
Giving every new type the longest such delay would have needed no limit, but would hold up rules that have nothing to do with that sender. `types` still refuses an undeclared name,
which is more often a typing error.

**Test.** `SenderDelaysTest.aDelayThatWasStatedBeforeItsTypeWasDeclaredHoldsUnderAnySpelling`.
