# V27: after a failover, new violations joined an alert that already fired

State: fixed

**Found by** a model reviewing the server, and reproduced by another with a real Alertmanager: 6 of 140 violations were in no notification.

**Cause.** A new courier sends the last ten minutes again at once. Its grouped alert was named after the first of them, as at the failover before, and a changed count notifies nobody.

**Fix.** A grouped alert has the cursor after its last verdict as the label `until`, so one that holds more is a new alert.

**Test.** `AlertmanagerTest.violationsThatComeDuringAFailoverNotify`.

**Cost.** That alert also counts verdicts that were notified before the failover.

In the same change, for V11: a withdrawal waits for its violation to be spelt out, and every withdrawn alert is resolved, not only the first hundred of a rule
(`DeliveryBacklogTest.aWithdrawalNeverOvertakesItsViolation`, `AlertmanagerTest.aViolationEndsEvenIfItsWithdrawalIsOnlyCounted`).
