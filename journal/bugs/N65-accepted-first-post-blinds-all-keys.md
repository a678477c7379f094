# N65: a newcomer's fully accepted first post put every key in doubt

State: fixed

**Found by** a model that was asked to break the fixes, on real processes. The fix of [N4](N4-bound-reaches-judged-time.md) caused it. No release has it.

**How it showed.** A new source with `error_ms=1000` posted 1,500 holds, which were all accepted. An unrelated key's violation was then only a suspect.

**Cause.** Past 1,000 events whose bounds reached judged time, I logged a gap without keys, as for a mass loss.

**Fix.** They all keep their keys. A post or a frame bounds their number.

**Tests.** `OwnTimesTest`.

**Cost.** Each such event's binding gets an `inconclusive`, which speaks of a dropped event although it was accepted. A first promise before the first events avoids that.
