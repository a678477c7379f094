# N2952: every dismissal stayed in every copy's heap and checkpoint

State: partly fixed

**Found by** a model that reviewed the design, by reading. `OldDismissalsTest` confirmed that nothing forgot them. No node has been seen to suffer from it.

**Cause.** `Ledger` kept them all. A rule that is added later must not get a dismissed gap, and windows and look-ups ask about dismissals only when a binding next has a step.
By its objects' sizes each takes about 150 bytes in each copy, so a script that dismisses every minute would add 80 MB in a year.

**Fix.** A dismissal is forgotten once a later one of all gaps covers as much, for every event type, and lies an hour behind every rule. No answer depends on it then, so twins need not forget it at the same moment, and no format changes.

**Not used.** Forgetting every dismissal by age. A total that a window fed may be in doubt for ever, and that doubt would come back.

**Test.** `OldDismissalsTest.thoseThatALaterDismissalOfAllRepeatsAreForgotten` failed before.

**Left.** Dismissals of single gaps still add up if nobody ever dismisses all. `thoseOfSingleGapsAreBoundedToo` is expected to fail. A fix would apply each dismissal to all windows and look-ups at its time, which is one more pass over every binding.
