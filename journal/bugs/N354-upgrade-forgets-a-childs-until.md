# N354: after the upgrade from 0.1.0, a child whose ban had been lifted gave violations

State: fixed

**Found by** a model that tested the upgrade on real processes.

**How it showed.** The rule is `no charge after freeze until unblock`, where only `unblock` names a card. Under 0.1.0 an account was frozen and one card unblocked. After the upgrade each charge of that card was a violation, as it had been in 0.1.0.

**Cause.** Release 0.1.0 kept nothing of a child's `until`, so the child copies its parent's ban. It also ignored an `until` event that was itself banned.

**Fix.** In a form with either kind of `until`, a failure is a suspect if its ban dates from before the upgrade (`Caveats`, `FirstRelease.mayHaveUnseenLift`). Nothing stored tells which children were unblocked.

**Test.** `StoredForms` demanded violations of the two such forms in the folder of 0.1.0, and now demands suspects. That folder would be the same if the child had been unblocked.

**Cost.** True failures under such a ban are suspects, until it ends or its `for` is renewed.

If one type of event both starts a form and ends it under an `if`, 0.1.0 may have started an instance that the sentence does not. Since [W27](W27-clocks-at-the-first-upgrade.md) its failure is a suspect too.
