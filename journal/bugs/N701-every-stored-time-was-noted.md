# N701: a rule with `since` kept an entry for every key that had ended

State: fixed

**Found by** a model that reviewed and timed [W23](W23-races-that-meet-other-doubt.md). No release had it.

**How it showed.** With bounds of 0.5 ms, `after 48h since ordered` kept 103 bytes for each ended key, for 48 hours. That is 18 GB at 1,000 keys a second. An event took 1,436 ns in place of 470.

**Cause.** I noted the error of every stored time, so that an exact event would find it. I had guessed the cost at a tenth, and had not timed it.

**Fix.** Usual errors are not noted. An instance knows whether it holds an inexact time: see [N702](N702-stored-error-by-the-stretch.md). The same run keeps nothing, and took 693 ns an event on a busy machine.

**Test.** `CostOfRacesTest.usualBoundsLeaveNothingOfTheTimesThatEndedInstancesStored`.

**Left.** A wider bound is still kept for the rule's duration, on disk if need be. That is each one from a source with its own times.
