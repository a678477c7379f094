# N55: a bridge that tagged every event ran ahead of its own times

State: fixed

**Found by** a model that tested the fix of N10 on real processes.

**Cause.** Each signed tag lifts later events by some 65 µs, and the limit was 0.5 s past the present. At 20,000 tags a second the lifts added up, and widened every bound.

**Fix.** It signs only while it is lifted by under 0.5 ms, and otherwise gives its last event's time, which the lift has made its own.

**Test.** `TimeTest.aBridgeThatTagsEveryEventStaysNearItsOwnTimes`. **Cost.** Such a tag proves the order of that event alone.
