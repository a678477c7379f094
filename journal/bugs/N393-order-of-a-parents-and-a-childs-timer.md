# N393: twins' doubt differed by whether a parent's or its child's timer fired first

State: fixed

**Found by** the search of [N391](N391-held-violation-waits-for-a-later-gap.md), on the engine alone.

**How it showed.** A parent and its child were due at one instant, and a gap began within the bound of that deadline. The digests of an engine that had restarted and one that had not differed. No verdict was seen to.

**Cause.** Each of the two timers lets the gap have come first, and the parent's does so for the child too. Timers of one instant fire in any order, so the child's case got that before its own deadline or after it.

**Fix.** The first of them to fire does it for the parent, and the parent's timer does not again (`Edges.beforeTimer`).

**Test.** `TwinsTest.whicheverOfAParentAndItsChildFiresFirst`, of which one case fails without the fix.
