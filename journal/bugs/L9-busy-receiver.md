# L9: a receiver that was only busy lost violations for good

State: fixed

**Found by** models that reviewed the server and the docs, and then reproduced it on real processes.

**How it showed.** A webhook that took one call in 30 s, and answered 429 or 503 otherwise, never got the second of three violations. The notice of a loss
was dropped after one failed try.

**Cause.** Any failure counted towards giving up, once anything at all had been accepted since the first.

**Fix.** Only a status that can be about the body counts, and any other failure wipes the evidence out. See [L31](L31-violations-notify-nobody.md) for what else it takes.
A notice of losses stays until it is accepted, or is blamed while verdicts pass.

A verdict that always gets a 500 is now tried for ever. That would have held up every new alert by the retry pause of 15 s, so the pause now applies only to what is set aside.

**Tests.** `DeliveryBacklogTest.aBusyReceiverLosesNothingThoughItTakesOneNowAndThen`, `twoOutagesWithOneSuccessBetweenThemLoseNothing`, `aNoticeOfLossesWaitsForAReceiverThatIsDown`.

**Cost.** Such a verdict holds the saved cursor until it expires, so a failover repeats what came since, and `status` goes on warning.
