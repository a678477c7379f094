# N743: after a guess of the time that is far behind, a clock gap withdraws true violations

State: open

**Found by** the simulator, in seed 97001834.

**How it showed.** `TRACE_ORDER`: a true violation from 2 s before the first outage was reported, and later withdrawn.

**Cause.** A source crashed during the outages, and the cluster then guessed a time 47 s behind. The events of its adopted spool got bounds that cover both times, which is a `clock` gap.
`SourceGaps.stretch` stops such a gap at the source's promise only while that is before the guess. Here that held for two frames. Then the events' times took the promise past the guess, and each later gap reached back 46 s.

**Weighed.** Stopping every such gap at the guess. But a source whose clock was ahead has promised too much, and its gap must reach back. The lane cannot tell the two apart, and a mistake would leave a false violation.

**Left.** The needless withdrawal. The seed is in `seeds.csv`.
