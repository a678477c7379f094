# N7021: a full disk freezes a stated delay, and the cluster does not recover

State: open

**Found by** a model that attacked the [disks' budget](../one-budget-for-a-disk.md), on real nodes. 0.4.0 has it too.

**How it showed.** One type had a stated delay, and the disks filled within it: by a burst, or by one kill under a steady load. Every post then got 429 and no rule gave an alert, long after the load had stopped.
`status` named no command. Larger disks ended it.

**Cause,** by reading. For a full disk, `Admission` freezes the horizon, so that all that is in the log can be judged and trimmed. Senders that retry hold the common frontier there. `SenderDelays.hold` keeps the delayed type its
delay behind *that*, and not behind the clock. So the last delay's worth is never judged, and that is what fills the disk. After a kill, the spills of rebuilt copies may also take the disk down to 128 MiB, below the 256 that events need.

**No fix has been built.** Letting the delayed type's frontier go on with the clock is not enough. A post that was refused for one event beyond the horizon may have others before it, which would then be late: a gap made by backpressure.
The lane must keep the earliest time that it has refused for each delayed type, or take the part of such a post that lies before the horizon. A new copy's spill should stop where the copies of lanes do.

**Test.** `SmallDisksTest.soIsOneThatOutgrowsThemWithinAStatedDelay`, which is expected to fail. The same run with no delay passes. A first version with only 15 MiB of room failed with a delay of 1 s too, which was not traced.
