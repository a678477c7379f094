# N6953: twins list different gaps for one suspect after a lane has lost entries

State: fixed

**Found by** a tester, which is a model, with seed 12810006085 at b67779f6. The cluster had been put back from a copy of its disks, and lost a node for good later.

**How it showed.** Two copies published a suspect with one ID. Its kind, binding, time and message were equal, but not its `gaps`.
One listed each of two `vanished` gaps once. The other listed both a second time, with a start 0.5 s later, and so had no room for two gaps that the first named.

Seed 12820000175 at 00940112 and seed 15000001030 were probably the same. Seed 14000925392 at e1f756ab was traced.

**Cause.** A copy that has judged past a lane's last surviving frontier was taken to have read some of the lost entries, and so started the gap again at its cuts.
But a new copy may get a state that has passed the gap's start, with offsets that are still before the loss. Its replay brought the loss again.
The second gap had all types, and every rule looks ahead to the gaps of all, so other rules' steps just before it were blamed on it too.

**A wrong guess.** It was first put down to copies that had read different parts of the lost entries. None had read any.

**Fix.** A state that has heard of the gap does not make it again. The notices that still lie ahead of a rule come with the replay, as before.

**Test.** Seed 14000925392 failed before, and 12810006085 has lost its excuse. No scripted test shows it: a step must fail within its error bound of another rule's cut.

**Limit.** Copies that did read different parts of the lost entries, as after copies of disks from different moments, had different input, and the log can no longer give it to the other.
Each starts the gap where its own knowledge ends, so what either publishes is true. The verdict log keeps the first text of an ID, so all readers agree.
