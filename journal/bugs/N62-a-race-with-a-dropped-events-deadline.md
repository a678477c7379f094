# N62: a false violation where an event raced with a deadline that a dropped event had started

State: fixed

**Found by** a model that tested the fix of V25, with a random search and on real nodes. That fix had caused it.

**How it showed.** Under `send at most once in any 5s`, the first `send` was dropped and the second stamped 4.99 s later, ±20 ms. It was a violation.

**Cause.** Whether a deadline was near was asked of what the step left, and the step had ended that timer. The property test's timers were too short to show it.

**Fix.** It is asked of what the step met too. The mirror case was wrong as well: an event just after such a deadline may have come first. So the case is kept for a while after it.

**Tests.** `GapsInRacesTest.alsoWhereTheFailingEventEndsThatTimer` and `norIfThatTimerMayNotHaveFiredYet`.

**Cost.** Once such a deadline has passed, a binding's failures are suspects for as long as the drop bears on it, and a second more.

An inexact event just after a deadline that an exact drop started is tried before it too. `CoincidencesTest` has both a writer and a reader.
