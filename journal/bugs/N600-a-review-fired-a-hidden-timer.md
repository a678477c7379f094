# N600: a case's review fired a hidden timer that an event could have overtaken

State: fixed

**Found by** [brute force](../every-history.md), in one of 120,000 slices. It also shows with the count of [W21](W21-certain-violations-under-a-gap.md) switched off.

**How it showed.** A gap may have sent a parent through two timers, of 50 s and 10 s, into the state in which a child's event fails. That event came 10 ms after the second deadline, within the
error bounds. It was a violation, though it may have come first.

**Cause.** `Case.meet` lets an event overtake the hidden timers that it passes on its way. But a case is reviewed a minute after its last event, and that review had already fired the timer.

**Fix.** A review is put off if a hidden deadline lies in the 3 s before it. Keeping the unfired worlds instead was weighed on paper: the next step would fire them at once, as overdue.

**Test.** `EveryHistoryTest.aReviewFiresNoHiddenTimerThatAnEventMayOvertake`.

**Cost.** A review carries its case forward twice, and one that is put off keeps the case twice as long. A hidden timer that repeats within 3 s keeps it until the gap is dismissed.
