# N6953: twins list different gaps for one suspect after a lane has lost entries

State: open

**Found by** a tester, which is a model, with seed 12810006085 at b67779f6. The cluster had been put back from a copy of its disks, and lost a node for good later.

**How it showed.** Two copies published a suspect with one ID. Its kind, binding, time and message were equal, but not its `gaps`.
One listed each of two `vanished` gaps once. The other listed both a second time, with a start 0.5 s later, and so had no room for two gaps that the first named.

**Cause.** By reading: each copy makes its own gap for lost entries, in `LostEntries`. One that has read some of them, or no longer has the frontier before them, starts the gap at its own cut.
So twins may have different stretches under one gap's ID.

Seed 12820000175 at 00940112 is probably the same. After a restore, two copies called a step a violation, which it was in every state. Then a shard that had just been merged also published a suspect for it,
which names one `vanished` gap with two starts. Without the merge the run passes.

**Test.** The first seed, which is excused for a suspect whose first gap is `vanished`.

**Left.** No fix was tried. The verdict log keeps the first of the two, so readers of one log agree.
