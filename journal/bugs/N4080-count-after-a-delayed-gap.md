# N4080: after a `delayed` gap, a count gives only suspects, even for a key that breaks it afterwards

State: fixed

**Found by** a model that put back the cases of `DelayedGapsTest` which [W14](W14-retry-without-a-key-counts-twice.md)'s fix had made easier.

**How it shows.** A `delayed` gap ends at 61 s. A key's first three charges come at 70, 71 and 72 s, under `at most 2 times`. Nothing that the gap held could save it, but it is a suspect. With `in any 2m` that ends once the window has passed. Without, it lasts until the gap is dismissed. `at most once` is not affected.

**Cause.** More events can only bring a count's failure forward, so an ordinary gap holds none back. A gap that unsettles the order did, since a counted event may be a repeat. That was asked of all the time in which the key had been in doubt.

**Fix.** It is asked only of the time since the key's row opened, less its error bound. A row that opened after the gap has counted no event of it. A key with a drop, or with a race under the gap, is judged as before.

**Wrong guess.** That this needs a second lower bound for each count. The row's opening is that bound.

**Test.** `DelayedGapsTest.butThreeChargesAfterTheGapBreakThatCount` was a known bug. `butNotThreeOfWhichTheFirstIsInIt` guards the edge.

**Left.** A key with one event in the gap or before it, and enough after, is a suspect, as its row does not say when each came. That is [V25](V25-required-violations-were-suspects.md).
