# N92: the fault check demanded a violation within an error bound of the end of a rule's past

State: fixed

**Found by** CI, in one run of seven.

**How it showed.** `LocalFaultsTest` failed on one step of 18,739. A `pass` came 3.034 s after its rule had changed, and was a suspect, since a `badge` from before the change lasts 3 s.

**Cause.** Since the fix of V4, bounds count at the edges of a gap. This event was emitted 0.87 s after every node had been killed, and the next reading of the clock came 16.6 s later.
From that, its bound was about 2 ms early and 43 ms late, though no client sees an event's own bound. The check allows for bounds wherever else it demands a violation, but here it compared bare times.

**Wrong guesses.** First, that the engine had gained a fixed margin. With posts every 10 ms on healthy nodes, the last suspect came at 2.993 s and the first violation at 3.003 s, as in baf7057.
Then, that the busy machine had widened the bound. A model that checked the change found the outage in the record.

**Fix.** The check uses the same bound here as elsewhere. Within it, a failing step still needs a verdict of some kind.

**Test.** `HistoryCheckerTest` has a suspect just inside the bound, which fails without the fix, a failure there with no verdict, and a suspect just outside it.

**Cost.** The check demands no violation within that allowance, which was about 75 ms here, and is at most 1 s.

**Also seen.** `Tracker` widens a gap by the larger side of an event's bound. The early side alone would have made this step a violation, so the engine errs towards doubt there.
