# N71: with one hung disk of three, a pause of another node stopped the controller

State: fixed

**Found by** a model that tested the fix of [L25](L25-full-disk.md) on real processes. That fix caused it.

**How it showed.** Node 0's disk hung and it was shunned, which left nodes 1 and 2 as voters. Node 1 was paused for 7 s. From then on nothing was committed until
the disk thawed, although two healthy nodes were in touch. In one run posts were no longer accepted. Nothing was lost.

**Cause.** A shunned voter becomes the standby. When one of the two voters fell silent, the other began a generation with the standby, whose disk could not sync.
Two seats need both to commit. Nobody tried again, because stalled seats counted only beside an empty one.

**Fix.**

- A standby whose ledger is stalled is not asked, so the voter waits for its partner.
- A disk can also hang after its node has the seat. A stalled voter of two then probes, even if there is a leader. If the standby answers and can write, the
  voters begin a generation with all three.
- A standby that has restarted is seated too, as a restarted voter is. It still counts towards no quorum.

The quorum that a new generation needs (`Recovery.enough`) is unchanged.

**What failed, and what was rejected.** Counting stalled seats only while there is no leader did not help in the second case: the two seats do elect one, and it
never resigns, since a stalled follower still answers. Counting them always would start generations for ever on slow disks, with the same seats each time.
Taking the stalled standby's proof and giving it no seat would leave one voter, with commits on one disk.

**Tests.** `UnfitNodesTest.theTwoHealthyVotersGoOnAfterOneWasAway` and `aVoterGetsItsSeatBackFromAStandbyWhoseDiskHangs`. All eight cases failed without the fix.

**Cost.** Probes five times a second while one of two voters is stalled and there is a standby. No format changed.

**Left.** While one disk of three is bad and another node is away, the controller waits for either.
