# N8651: after a wrong vouch, a shard reported violations before it had their gap

State: fixed

**Found by** a model that let `OutagesTest.whatAWrongVouchLosesBlamesNobody` lose either node of the lane. It had always lost the same one.

**How it showed.** Every node lost power, one stayed away, and its partner came back on a disk that was 3 s old. An operator vouched for that without `--restored`. Of 100 holds whose captures had been accepted, 44 were violations, which were withdrawn within a second.

**Cause.** One shard had a checkpoint beyond the old disk's end, and the other had none. For the first, `Rollback` moves the frontier to the present, fills the offsets with empty entries, and then logs a gap.
The second read those empty entries, and so judged the whole outage before it came to the gap.

**Fix.** The gap is also logged before that frontier. A gap only turns violations into suspects, and this one covers what the later one does. It costs one more report of a gap for each rule and shard.

**Test.** The case `true, 3, 1` failed before.

**Left.** A shard that has read only part of what the disk lacks skips the first gap, and may get the second only as a withdrawal. That was reasoned, and not shown. `vouch --restored` has no such hole, and the manual lists a wrong vouch among what is not survived.
