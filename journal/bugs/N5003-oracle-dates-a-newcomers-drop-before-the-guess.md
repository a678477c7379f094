# N5003: the oracle dated one end of a newcomer's drop by the time before a guess

State: fixed

**Found by** seed 97002615 of the simulator, once [nodes as sources](../nodes-as-sources.md) had given it another history.

**How it showed.** `NO_SILENT_MISS`. The cluster had guessed a time 46 s behind. A source that had yet to make contact dropped an event 86 ms after the guess.

**The oracle was wrong.** The source's accepted events of that instant were stamped 602.643 s, and the drop's gap ran from 602 to 603 s. But the event's bound of 1.28 s reached back past the guess, and the oracle converted that end by the earlier scale, to 647.6 s. It used the guess for both ends only if the source's own reading showed it, and a newcomer has no reading.

**Fix.** A newcomer's drop after a guess is converted by the guess. The gap must still lie within the same bound.

**Test.** The seed.
