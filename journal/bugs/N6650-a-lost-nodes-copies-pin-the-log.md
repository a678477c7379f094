# N6650: in an overload, a lost node's copies kept the lanes from being trimmed

State: fixed

**Found by** `bench --profile overload` on three nodes with disks of 6.5 GB, at 1.1M events/s on two cores, with a node killed.

**How it showed.** Nothing was accepted for 100 s, but for a trickle. In the last 30 s of that, every running copy had judged the whole log. Then 2.6 GB came free at once, in the second in which the lost copies left the map.

**Cause.** Lanes were trimmed below every copy's last checkpoint, and a lost copy stays in the map until its replacement has caught up. In an overload that is only once the lanes have stopped, for want of room.

**Wrong guess.** That only resting twins held the log. In this run they trailed by 5 to 12 s, and the lost copies by the whole time since before the kill.

**Fix.** A copy that is down holds nothing once a pair of running copies have checkpoints of its positions, whether or not they have caught up. On low disks a new copy checkpoints at once, and one that is late with nothing to do no longer waits out its 15 s.

**Test.** `SmallDisksTest.aLostNodesCopiesHoldNoLogOnceTheirReplacementsHaveCheckpoints` failed before: nothing was trimmed in 60 s. The earlier checkpoints have no test of their own.

**Cost.** A node that returns after that takes its copies' state from the others, and not from its own disk.

**Left.** The same run still accepted next to nothing for 70 s, with a twin that trailed by a minute. And trimming frees little where the events leave instances behind: see [H10](H10-three-times-capacity.md#where-it-stands).
