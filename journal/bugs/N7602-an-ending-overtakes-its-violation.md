# N7602: a webhook got an ending or a withdrawal before its violation

State: fixed

**Found by** a tester, which is a model. Of 150 pumps that broke and were mended, 50 resolutions came first. One also passed a refused violation whose key had failed twice, and a withdrawal passed one that had four notes.

**Cause.** `DeliveryBacklog` knew only a slice's last waiting violation, none that was only counted, and let a fifth follower go.

**Fix.** A follower waits for every spelt-out violation that it ends. The limit of four is for each kind, and further ones are counted. It is then held until its rule has no counted violation.

**Not used.** Giving a rule's endings no turn while it has violations waiting. In a storm that lasts, it always has, so they would starve. Held piles are released at the moment that a notification is accepted, before more is read.

**Test.** `DeliveryBacklogTest.endingsWaitForViolationsThatAreOnlyCountedAndAStormDoesNotStarveThem`, `aResolutionWaitsForEveryViolationThatItEnds` and `noNumberOfNotesLetsAnEndingOrAWithdrawalPass`.

**Cost.** While endings are held behind a storm that the receiver refuses, the saved cursor stays before them, so a failover repeats more.
