# L31: violations notified nobody

State: fixed

**Found by** a model testing the connectors, with a real Alertmanager.

**A webhook that refused every verdict lost them all,** if it took the empty test, as an adapter with a wrong token for its pager does. The test, and each
notice of a loss, counted as "it accepts something else". Now giving up takes all of these: a status that can be about the body, so never 401, 403 or 404; another
verdict accepted since, of the destination's own subject; and three lone refusals on each side of an accepted test.

Sending an accepted verdict again would be a better test than an empty one, but it pages somebody twice.

**One noisy rule muted the others in Alertmanager.** All rules shared 1,000 single alerts, and the rest only raised a count, which notifies nobody. Each rule
now has 20 single alerts whatever the others do. A grouped alert never changes once it has fired: later verdicts are saved up for 10 s, or a minute for
suspects, and fire as a new one. The cursor waits for them.

**Tests.** `DeliveryBacklogTest.aReceiverThatTakesOnlyEmptyTestsAndOtherSubjectsLosesNothing`, `AlertmanagerTest.aNoisyRuleLeavesOthersTheirOwnAlertsAndHasEveryViolationCounted`.

**Cost.** A noisy rule keeps up to 60 grouped alerts firing where it had two. They have a new label, `until`.

**Left.** Only what no design can know. A receiver that answers 400 to every verdict, takes empty tests, and works for a moment in between gives the same answers as one that dislikes those verdicts.
Never giving up would hold the cursor for good behind one such verdict, and each failover would repeat all that came since. A verdict that is given up stays in the log, and its ID goes to the destination, the node's log and `status`.
