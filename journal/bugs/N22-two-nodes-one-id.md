# N22: two processes ran as one node

State: fixed

**Found by** a model that tested the operator's commands on real processes.

**How it showed.** A new machine took a dead node's address, and so its ID. Then the old machine returned at another address. The map flipped between them five times a second,
`status` named no cause, and one more kill stopped the cluster.

**Cause.** Every hello moved the ID to its sender, and every heartbeat with another boot ID passed for a restart.

**Fix.** A node refuses a hello whose ID it has heard within 4 s, on an open link, from another address. It says why, and the refused process exits with 3 and advice. An address that
only a hello gave is dropped when that process's links close, so a node that heard neither lately is not left pointing at the one that exited.

It is decided in the transport, because the leader's answer to a heartbeat goes to whichever of the two called last. Marking the old folder as replaced for good, as the finder
suggested, was rejected: it may hold the last copy of something, and stopping the new node must let it back in.

**Test.** `PeersTest.aSecondProcessWithTheIdOfOneThatIsHeard…`.

**Cost.** A hello can now get one byte in answer.

**Left.** If both start in the same moment, each may be refused by some node, and both exit.
