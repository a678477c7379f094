# N743: after a guess of the time that is far behind, a clock gap withdraws true violations

State: fixed

**Found by** the simulator, in seed 97001834.

**How it showed.** `TRACE_ORDER`: a true violation from 2 s before the first outage was reported, and later withdrawn. It did not vanish: it stayed listed, and its withdrawal, which has its message and evidence, goes to every destination of violations.

**Cause.** A source crashed during the outages, and the cluster then guessed a time 47 s behind. The events of its adopted spool got bounds that cover both times, which is a `clock` gap.
`SourceGaps.stretch` stopped such a gap at the source's promise only while that was before the guess. Here that held for two frames. Then the events' times took the promise past the guess, and each later gap reached back 46 s.

**Weighed.** Stopping every such gap at the guess. But a source whose clock was ahead has promised too much, and its gap must reach back. The lane cannot tell the two apart, and a mistake would leave a false violation.

**Fix.** The lane keeps each source's last promise from before the guess, and no `clock` gap of that source starts earlier.
That promise could be far too late in one way: the lane moves it on by itself while it holds back a record from the future. So a held record whose bound is over 1 s is now a gap at once, and not only when it is taken.
Holding the promise back instead would have stalled the source's rules for up to a minute.

**Tests.** `GuessedTimeTest.norDoThoseThatWereEmittedLongIntoTheOutage`, and the seed, which has no excuse now. The gap for a held record has no test of its own.

**The first fix left a hole.** The kept promise was only in memory. If the lane started again after the source's promise had passed the guess, the next gap reached back as before.
It is now a note in the log (`Note.PromisedBeforeGuess`), written when the promise passes the guess, and a field of the lane's head.
`GuessedTimeTest.evenIfTheirLaneStartsAgainBetweenTwoOfThem` failed with a withdrawal before that.
A first try at this test, with one adopted event, passed without the fix at six moments of restart: the frontier of the source's types stayed before the guess, and a new primary takes that for the promise.
It takes a logged event that is later than the guess.

**Cost.** One note for each source and guess. The gap for a held record is for all of its source's types.
