# N745: a suspended source refuses a good tag, and its later drops are placed too early

State: fixed

**Found by** the simulator, in seed 121000333, which breaks `NO_FALSE_VIOLATION`.

**How it showed.** A source with exact times of its own was suspended, so its idea of cluster time was stale. It refused a tag as over 1 s ahead, though that was only 76 µs ahead of the truth.
The tag would have lifted the source's next events, which were dropped, past a `hold`. Without it they lie before the hold, which is then a violation.

**Two readings.** The model that traced it took the violation for true, since the drops were before the hold by their own times and in true time. It changed the check to ignore such a tag.
A model that reviewed this refused it: a tag may be refused only if it is ahead of the *cluster*, so the new check copied the product's mistake, for stamped sources too. The change was undone.

**Cause.** The emitter decides by its own idea of the time, and the refused tag left no trace. Accepted events lacked the lift just as drops did, which the simulator cannot see, since it takes their stamps for the truth.
A `clock` gap was meant to follow, once a reading showed the jump. In this seed there was none, and it would have begun at the stale time, not at the source's own times, which lag.

**Fix.** Before the drop, the source writes a record with the refused time or tag (`RefusedTimes`). The lane knows the time. If the refused one is at most 1 s ahead on arrival, it makes a `clock` gap for the source's types,
from its last promise until 1 s ahead. The record precedes the events that it puts in doubt, so nothing has to be withdrawn. If the buffer has no room, it is written as soon as there is some.
Stamped sources need none of this: their bounds hold the true moment, whatever lifts them.

| Weighed | Why not |
|---|---|
| Ask the uptime whether the host has slept, before refusing | The pause of a virtual machine may not show there, nor does a jump of the cluster's time |
| Start the gap for a jump earlier | It needs a reading that shows the jump, and comes after the events |
| Make the gap for every refusal | One wild tag would put all of a source's events in doubt |
| Send the refused time as the record's late bound | Tried. A bound is cut to about a year, so from a source that had named no time yet, a tag a day ahead passed for a good one |

**Test.** `RefusedTagTest`. With an empty buffer it fails without the fix. With a full or an overflowing one it passes either way, so only the seed shows the case of drops. A planted violation afterwards still stands, and so does one just after a tag that is a day ahead. The seed passes with no excuse.

**Cost.** A record of 32 bytes for each such refusal, and one read of a field for each event with its own time. A tag that was rightly refused also makes the gap, if it is within 1 s by the time that its record arrives.
