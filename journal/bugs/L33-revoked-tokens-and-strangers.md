# L33: revoked tokens on a full disk and in a long poll, and a stranger on a dead node's port

State: partly fixed

**Found by** three testers, all models, on real processes: of disks, of the runbooks, and of suspicions from reading.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A node with a full disk obeyed every revoked token but the first | The actor that follows the map wrote `membership` on its own thread, and waited there for room | `MembershipKeeper` writes on another thread | `MembershipKeeperTest` |
| A long poll got a verdict 5 s after its token was revoked | The token was checked only when the head arrived | A reader's token is checked again before the answer | `SecuredClusterTest.aLongPollThatOutlastsItsTokenGetsNoVerdict` |
| Without credentials, another user who listened on a dead node's port read a webhook's secret and an agent's events | Only links between nodes checked who listens | Commands, the agent and emitters check it too (`NodesUser`) | `StrangerOnAPortTest` |

The check that nodes use did not carry over, since any user may send events to another's node. But all nodes run as one user. So a client trusts its own user and root, and anyone else only while no node of another user is known:
one that has answered, or one of those two that listens at a listed address. Secrets go only to its own user and root.

Reading the kernel's list took 10 ms, since a read of 8 KiB makes it walk every connection. Listeners come first, so the list is read in small pieces.

**Cost.** Each request's token is verified up to three times. Without credentials, root must run `destinations add` as the nodes' user, and a client must restart if the nodes change to a third user.

A command first looked before it connected, and took "nobody listens" for safe. A model that reviewed this noted that each retry of a dead port was then a chance. It now looks once it is connected.

**Left.** A client that starts while no node of its own user or root listens cannot tell a stranger from the nodes' user, who may be anyone. It sends no secret, but events once that listener has answered as a node.
That needs a setting that names the user, or credentials. `StrangerOnAPortTest.norAnythingElseWhileAllNodesAreDown` is expected to fail. By reading, the JDK also repeats a request once, unchecked, if a kept connection breaks under it.
