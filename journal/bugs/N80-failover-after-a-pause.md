# N80: a failover took 10 s if the next leader had just been paused

State: fixed

**Found by** a model that tried to break the fix of [N42](N42-suspended-voters.md) on real processes. That fix caused it, and no release has it.

**How it showed.** The leader of three was paused for 6 s. 2.5 s after it woke, the new leader was killed. The woken node won the election, and no alert came for 10 to 11 s, not 2 s. Nothing was lost.

**Cause.** After a long lapse a voter commits nothing until it has heard every member that is up, or for 10 s. Only heartbeats counted, and only a leader gets those. So the node waited for the dead leader,
which it had been following since it woke.

**Fix.** Raft's appends and their answers count too (`Consensus.receiveRaft`). Like a heartbeat, they show that the sender has not gone on after an override.

**Not taken.** The finder proposed to stop listening on seeing a newer term or map. Two voters that wake elect a leader in a newer term, and a newer map may have waited in a socket, so either would bring N42 back.

**Test.** `PartedHistoriesTest.aVoterThatWasPausedDoesNotWait…`.

**Cost.** None.

**Left.** The wait of up to 10 s remains if the leader dies within 0.5 s of the waking, or if another member is missing too and not yet down in the map. The woken node cannot tell that from an override.
