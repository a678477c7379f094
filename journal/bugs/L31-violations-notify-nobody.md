# L31: violations notified nobody

State: fixed

**Found by** a model testing the connectors, with a real Alertmanager.

**A webhook that refused every verdict lost them all,** if it took the empty test, as an adapter with a wrong token for its pager does.
The first fix made giving up harder: a status that can be about the body, another verdict accepted since, and three lone refusals on each side of an accepted test.
A receiver with a bug in one template still lost those verdicts within seconds, though it was mended an hour later.

**Cause.** A destination had one cursor. Never giving up would have held it behind one verdict, and each failover would have repeated all that came since.
That already happened with a verdict that always got 403 or 500, which was never given up.

**Fix.** No verdict is given up while the log has it, whatever the status, for webhooks and Alertmanager alike. The empty test is gone.
`RefusedVerdicts` stores where the waiting verdicts are, beside the cursor, so the cursor passes them and the next courier reads only those again.
The destination is still told of a verdict that it keeps refusing, since otherwise nobody would be paged for days. One that leaves the log is reported as `expired`.

Two more ways to wait behind a refused verdict were found by reading:

- The last verdict that is spelt out stands for the rest of a storm. If that one was refused, 19,900 counted violations went with it. The count now goes with the first part that passes.
- One alert that Alertmanager refused in a reminder stopped the reminder. Later alerts then resolved by themselves, and saved-up groups never fired. The reminder now goes on past it.

| Not used | Why |
|---|---|
| Hold the cursor, and have a second one for what has passed | The next courier would read days of log before it sent anything new |
| A cursor for each rule | A failover would repeat all of that rule's verdicts since |
| Store the verdicts themselves | The log's small values have 8 KiB for a destination. A place takes about 13 bytes |

**One noisy rule muted the others in Alertmanager.** All rules shared 1,000 single alerts, and the rest only raised a count, which notifies nobody. Each rule
now has 20 single alerts whatever the others do. A grouped alert never changes once it has fired: later verdicts are saved up for 10 s, or a minute for
suspects, and fire as a new one. The cursor waits for them.

**Test.** In `CourierTest`, `aRefusedVerdictIsReportedAndArrivesOnceTheReceiverTakesIt` and the three failovers after it. In `DeliveryBacklogTest`,
`aLaterVerdictPassesAHundredThatAreRefusedAndThoseAreTriedUntilTheyPass` and `aStormIsCountedOnceThoughItGoesInPartsAndOneVerdictIsRefused`. In `AlertmanagerTest`,
`anAlertThatIsRefusedInAReminderKeepsBackNoOther` and `aNoisyRuleLeavesOthersTheirOwnAlertsAndHasEveryViolationCounted`. `StrictReceiversTest` mends a receiver on real processes.

**Cost.** A receiver that refuses a verdict for good gets a call every 15 s until it expires, and `status` warns all that time.
A noisy rule keeps up to 60 grouped alerts firing where it had two. They have a new label, `until`.

**Left.** If the list does not fit in 8 KiB, or the cluster is below level 3, the cursor waits, and a failover repeats more. Nothing is lost.
Beyond 200 refused verdicts of one rule the rest are only counted, as in any storm.
