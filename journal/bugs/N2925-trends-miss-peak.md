# N2925: trends miss a peak of events

State: fixed

**Found by** a tester, which is a model, at commit c0e276ff. It has no script.

Seen in a real browser, on three nodes with `examples/tallyfin.rules`.

**Steps.** Suspend another rule, post 500 events at once, and open the trends.

**Expected.** The peak, or "at least".

**Got.** "most 0.1" events a second. A sample is lost, in 2 tries of 2.

**Cause.** Counts were kept by each rule's place in the list. So any change of the list lost one sample of every rule.

**Fix.** They are kept by name. A chart with an unknown sample says "most at least".

**Test.** `ConsoleTruthTest.theSuspensionOfOneRuleCostsAnotherNoSample`, on real nodes. It failed before the fix.
