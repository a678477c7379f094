# N223: after `vouch --restored`, all that sources had buffered during the wait was refused as late

State: fixed

**Found by** a model that tested restores on real processes.

**How it showed.** 410 of 492 events that each break a rule gave only an `inconclusive`. They had waited in their emitters, and were never on the lost disk.

**Cause.** The lane moved its frontier to the present, since it did not know which frontiers the shards had seen.

**Fix.** Subscriptions say how far a copy has judged. The lane waits for those of all running copies, for up to 3 s, and goes on from the latest (`Resumption`). Two things follow from that.

- A source may send again an event that a copy holds from the lost entries. So a copy that steps over a loss lets go of those. They lie in its gap.
- A copy that is away may have judged further, and would skip a notice placed before its cut. The first draft missed this, and `AwayDuringVouchTest` caught it. A gap that outlasts the loss is now announced again after it.

**Dropped.** Going on from the restored frontier makes every gap of a forgotten or silent source late news, which brings back [N182](N182-restored-vouch-withdraws-true-violations.md).

**Tests.** `RestoredNodeTest.whatASourceKeptDuringTheWaitIsAcceptedAndJudged`, which failed before. The first script passes. `anEventThatCopiesHeldAndItsSourceSendsAgainIsAppliedOnce` also passes
when copies do not let go of lost events. Three other ways to lose the acknowledgement did no better, and the reason was not found. So that step rests on reading.

**Cost.** A number in each subscription, and up to 3 s more after such a vouch. Lost events that a copy held and had not judged are no longer judged.
