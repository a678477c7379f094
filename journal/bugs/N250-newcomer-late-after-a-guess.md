# N250: a newcomer's events are refused as late after a guess of the time

State: open

**Found by** the simulator, in one of about 3,200 new seeds. It has not been tried on real processes.

**How it showed.** Every machine lost power, and came back with its wall clock 5 s behind. No emitter testified, so the cluster guessed the time from the wall clocks, and logged that as a gap.
A source that had started in the outage had an event that was never accepted, though no fault of its own excuses that. No accepted event was lost.

**Cause,** from the history and from reading. The source dates its first events by counting back from the guessed time, which puts them before what had been judged. Emitters that ran on may not have been heard because
their queries to both nodes still hung from before the cut, which they give up after 5 s, while the election waits 1.5 s.

**Not tried.** It was found too late. The election could wait longer for a witness before it guesses, or a lane could take such events at the end of the guess's gap.

**Test.** Seed 91006214 in `seeds.csv`. It has no scripted test, so another change may hide it.
