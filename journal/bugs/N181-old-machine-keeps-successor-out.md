# N181: after an outage, a replaced machine that booted first kept its successor out

State: fixed

**Found by** a model that tried to break the [fix of N120](N120-old-machine-at-the-same-address.md) on real processes. It was a regression from that fix.

**How it showed.** After a power cut the old machine booted before its successor, with the same `--host`. The successor exited with 3 at every start, and the controller got no leader.

**Cause.** The transport learned which folder is listed only from a leader's map. Until then whoever called first won.

**Fix.** Until a leader has spoken, the stored map decides whose links are admitted. That map may be from before the replacement, so the loser is only refused, and tries again. It is told to stop once a leader's map agrees.

N120's test then failed in two of three runs, which looked like a regression. The kept folders showed another cause: the old machine had been killed before it stored any map. So it was on no branch of the lineage, and such a process
was refused but never stopped. A process that gives the address of a live, listed folder now stops whatever its branch.

**Tests.** `UpAndNodeTest.aReplacedMachineThatBootsFirstAfterAnOutageDoesNotKeepItsSuccessorOut`, which failed without the fix. N120's test now also starts the old machine without its state. The first script passes.

**Cost.** Without a leader, a second process waits instead of exiting.

**Left.** By reading: a node whose stored map is from before the replacement prefers the old machine until it hears a leader. No test covers a stale map.
