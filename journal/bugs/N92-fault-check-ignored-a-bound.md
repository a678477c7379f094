# N92: the fault check demanded a violation within an error bound of the end of a rule's past

State: fixed

**Found by** CI on a busy machine, in one run of seven.

**How it showed.** `LocalFaultsTest` failed on one step of 18,739. A `pass` came 3.034 s after its rule had changed, and was a suspect, since a `badge` from before the change lasts 3 s.

**Cause.** Since the fix of V4, bounds count at the edges of a gap, so such a step is rightly a suspect if its bound reaches back to the 3 s. The check allows every event a bound of 50 ms
and more wherever else it demands a violation, but here it compared bare times. No client sees an event's own bound, so that this one was over 33 ms is inferred, and was not seen.

**Wrong guess.** That the engine had gained a fixed margin, which would have failed one run in five. With posts every 10 ms on real nodes, the last suspect came at 2.993 s and the first violation
at 3.003 s. Release baf7057 gave 2.994 s and 3.005 s.

**Fix.** The check uses the same bound here as elsewhere.

**Test.** `CheckerTest` still catches a past that never ends, and a new rule that blames the past.

**Cost.** The check no longer demands a violation in those 50 ms or so.
