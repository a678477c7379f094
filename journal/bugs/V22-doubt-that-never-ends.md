# V22: doubt never ended in a rule that rounds, or whose parent renews a timer

State: partly fixed

**Found by** a model's review of the engine.

**How it showed.** A month after one gap or drop, true violations were still suspects.

**Cause and fix.** Rounding an unknown value counted as an overflow, and an instance that has overflowed never times out. It no longer does.

Where a parent's event renews its children's timers, a hidden child was taken to be renewed for ever, though no such event had come. The rule's memory of gaps is one number, and that was "never". But
timers alone end every instance within some time, so a binding whose slice has no event for that long after the last gap is exact from then on. `Lull` notes who does have an event in that first stretch.
Everybody else skips the replay.

**Wrong guess.** The parent's last event, which a mark has, seemed enough. It is not. A hidden lease ignores a grant that the row takes, and takes the next one, which the row ignores. So the two can stay
out of step for ever with no beat at all, and the binding's own events must be followed too.

**Tests.** `DoubtLifetimeTest`, of which four cases fail without the fix, and `GapsPropertyTest.andDoesWhenAParentsEventRenewsTimers`. That finds false violations in 22 of 127 seeds if parents are not noted.

**Cost.** In such a rule, every event that can change an instance takes the slow path for one timeout after a gap, and then for as long as a noted binding is busy. Each takes about 100 bytes.

**Beats that stop.** A parent that had an event in that first stretch stayed in doubt for good. It now has a lull like any binding, and while it is busy each child with an event is noted too. So a child is exact once neither
has had one for a timeout. One entry for the whole family would have been smaller, but a child's events reach only its own shard, so verdicts would have depended on the cuts.
`DoubtLifetimeTest.andWhereTheBeatsHaveLongStopped` fails without that. The rule's events take the slow path for as long as such a parent beats.

The two tests of rounding were seen to fail without their fix.

## Parents with instances, and drops

After a lull no level has an instance, so the same proof holds where parents have them. A child that has had its lull no longer takes its doubt from a parent's case, unless that has a drop. And a dropped event now starts a lull as an accepted one does. It waits for [level 2](../doubt-and-levels.md).

**Tests.** In `DoubtLifetimeTest`, `andIfTheParentHasAnInstance`, `andIfTheParentIsFirstSeenLongAfterTheGap` and `andIfTheKeyHadADroppedEvent`, which failed before. `GapsPropertyTest.alsoIfTheParentHasAnInstance` searches for false violations.

**Left.** These stay in doubt until a dismissal, which errs only towards suspects: a gap from before the upgrade, and a parent with an event in the first timeout after a gap, in a rule whose events lack keys in two different ways.
Two kinds of parent could take turns to keep a hidden child alive, and they reach different shards. `DoubtLifetimeTest.andIfTwoKindsOfParentRenewIt` is the known bug.
