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

**Left.** A parent that had an event in that first stretch stays in doubt. That is right for as long as it beats, and is kept if it stops, since to know that none of its children went on
takes a record of each. A binding with a dropped event, a gap from before the upgrade, and a rule in which parents have instances stay in doubt too. A dismissal ends all of these.
`DoubtLifetimeTest.andWhereTheBeatsHaveLongStopped` is the known bug.

The two tests of rounding were seen to fail without their fix.
