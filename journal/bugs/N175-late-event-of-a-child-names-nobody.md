# N175: in a rule with two keys, a late event that broke it in an ended child gave no verdict with any key

State: fixed

**Found by** a model that tested the fix of [V18](V18-a-dropped-event-that-fails.md) on real nodes.

| How it showed | Cause | Now |
|---|---|---|
| An event had ended the child, whose parent lived on | With no child, the parent was found to have stood still, so the noted end was never asked for | A suspect |
| `capture(hold)` under `per account, hold`, after the hold was released | The event is at no level, and no instance was left to give the other key | It is `inconclusive` under the keys that it has, if it can fail in some state |

**Tests.** `LateFailuresTest.aChildThatHasEndedIsNotTakenForACopyOfItsParent` and `anEventThatLacksAKeyIsReportedUnderThoseThatItHas`, which fail without the fix.

**Cost.** Such a late event has one more verdict, also where a live instance is named. Since [W22](W22-late-failures-reach-nobody.md) the second kind is a suspect too.
