# N250: a newcomer's events are refused as late after a guess of the time

State: open

**Found by** the simulator, in one of about 3,200 new seeds. It has not been tried on real processes.

**How it showed.** Every machine lost power, and came back with its wall clock 5 s behind. No emitter testified, so the cluster guessed the time from the wall clocks, and logged that as a gap.
A source that had started in the outage had an event that was never accepted, though no fault of its own excuses that. No accepted event was lost.

**Cause,** from the history and from reading. The source dates its first events by counting back from the guessed time, which puts them before what had been judged. Emitters that ran on may not have been heard because
their queries to both nodes still hung from before the cut, which they give up after 5 s, while the election waits 1.5 s.

A replay showed that no node had a witness in the 1.5 s, and that the events were dated 5 s early and refused. Each is reported as a `late` gap. The hung queries were not confirmed.

**Design,** not built. `DirectoryWatch.askNext` skips a node that has a query open, so with two nodes a hung pair silences the emitter. It could replace the oldest after about 1 s, while no other address is free, keeping the old one open for slow networks.
That makes the guess rarer. Where it is still needed, a lane would have to take a newcomer's events from inside the guess's gap at that gap's end. The first changes every seed's history, and neither is small.

**Test.** Seed 91006214 in `seeds.csv`. It has no scripted test, so another change may hide it.
