# N286: after a window was shortened, the old text made suspects of a healthy key for ever

State: fixed

**Found by** a model that tested the fix of [N171](N171-edit-shifts-a-keys-rounds.md) on real nodes. It was a regression of that fix, and never released.

**How it showed.** `call at most once in any 8s` became `1s`. A key that called every 3 s got an `edit:` suspect at every call, and the old version never stopped.

**Cause.** `Lockstep` knows nothing of time, so to it the past decides whether each next call fails. Only sliding windows with a count were known to catch up, and a key that renews the old timer never comes to rest.

**Fix.** `Lingering.memoryNs` also knows the texts in which a key's last event alone decides its instance. Such a text has caught up with every key once its longest stay has passed, and from then on nothing lingers.

**Test.** `RuleEditsTest.aKeyThatKeepsOnlyAShortenedWindowLeavesTheOldOne`.

**Cost.** None.

**Left.** Nothing of this kind. In a rule with fixed windows or a total, a pause ends the lingering only if it follows the end of an old instance, since a row has one timer. The docs say so.
