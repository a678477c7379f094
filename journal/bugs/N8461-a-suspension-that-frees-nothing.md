# N8461: a rule that had filled the disks and the memory was suspended, and freed neither

State: fixed

**Found by** a tester (a model), on real processes, in three runs of three.

**How it showed.** A rule's tiles filled the disks, and its instances then the memory. It was suspended after a minute. Nothing was accepted or checked afterwards, and removing the rule did not help.

**Cause.** The lanes held the rule's source back for want of disk. So the rule's frontier stayed a minute short of its suspension, and only there would it have freed the disk. A copy gave such a rule up early only once its reserve of memory was gone, which takes input.

**Fix.** A copy that is out of memory also gives up the rules that are to stop, once none of them has got on for 30 s.

**Test.** `ShareOfMemoryTest.andThoughTheRuleWaitsForASourceShortOfItsSuspension`, which failed without the fix. The tester's script passes.

**Cost.** In a full copy, a removed rule that waits that long for a source does not judge its last stretch. That is an `abandoned` gap, as when the reserve is gone, and twins may start it at different times. It makes no violation.
