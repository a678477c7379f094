# N2952: every dismissal stayed in every copy's heap and checkpoint

State: fixed

**Found by** a model that reviewed the design, by reading. `OldDismissalsTest` confirmed that nothing forgot them. No node has been seen to suffer from it.

**Cause.** `Ledger` kept them all. A rule that is added later must not get a dismissed gap, and windows and look-ups ask about dismissals only when a binding next has a step.
By its objects' sizes each takes about 150 bytes in each copy, so a script that dismisses every minute would add 80 MB in a year.

**Fix.** A dismissal is forgotten once a later one of all gaps covers as much, for every event type, and lies an hour behind every rule. No answer depends on it then, so twins need not forget it at the same moment, and no format changes.

**Not used.** Forgetting every dismissal by age. A total that a window fed may be in doubt for ever, and that doubt would come back.

**Test.** `OldDismissalsTest.thoseThatALaterDismissalOfAllRepeatsAreForgotten` failed before.

**Fix,** of dismissals of single gaps. An hour after one, once its gap is over, only a window can still need it, and only if it holds a dropped event with that gap's ID. When many are that old, `OldDismissals` reads all windows, 4,096 bindings in each advance, and forgets the dismissals that none names.
It changes no window, so no answer, digest or format depends on when it runs. The next search waits until the old dismissals have doubled.

**Not used.** Applying each dismissal to all windows at its time. That is a pass that writes every binding, for each dismissal, and it would change twins' digests beside the last release.

**Its test.** `thoseOfSingleGapsAreBoundedToo` makes 10,000 dismissals and finds at most 400. It asked the ledger alone while it was expected to fail, and now runs an engine. `butOneThatAQuietKeysWindowHasYetToHearOfIsKept` guards against forgetting too much.

**Left.** A dismissal that a quiet key's window names stays until that key's next step.
