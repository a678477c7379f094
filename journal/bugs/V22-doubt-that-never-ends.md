# V22: doubt never ended in a rule that rounds, or whose parent renews a timer

State: partly fixed

**Found by** a model's review of the engine.

**How it showed.** A month after one gap or drop, true violations were still suspects.

**Cause and fix.** Rounding an unknown value counted as an overflow, and an instance that has overflowed never times out. It no longer does.

**Tests.** `DoubtLifetimeTest`, whose two tests of rounding fail without the fix.

**Left.** Where a parent's event renews its children's timers, a hidden child is taken to be renewed for ever, though no such event has come. The rule's memory of gaps is
one number, and this needs one for each parent. It was not tried. `doubtEndsWhereOnlyAParentsEventCouldHaveKeptAnInstanceAlive` is its known bug. A dismissal ends the doubt.
