# N8508: a short stated wait was `late` beside its node's pause

State: fixed

**Found by** a tester, which is a model. A client stated 150 ms in each post, and its node was paused for 1.5 s.

**How it showed.** Beside the `delayed` gap, the post had a `late` one, which left a total in doubt until it was dismissed.

**Cause.** A post's bound is narrowed if a gap stands for its wait. That check overlooked that the gap begins earlier for a type with a senders' delay.

**Fix.** It counts the least delay of the post's types, but only one that was logged before the gap began.

**Left.** A wait of over 0.5 s, followed by a stall of about a second, does reach into judged time, and is still `late`. So is a shorter one in a pause that meets the delay's renewal in the log, every five minutes.

**Test.** `StatedWaitsTest.norIsItLateBesideThePauseOfItsNode`. The case after it has a false violation if a later delay is counted.
