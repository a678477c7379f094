# L33: revoked tokens on a full disk and in a long poll, and a stranger on a dead node's port

State: fixed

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

By reading, the JDK also sent a request again, unchecked, if a kept connection broke under it. Without credentials a body is now streamed, which the JDK never repeats. No test shows that. A request without a body holds no secret and no event.

## What no design can know

A client of user C starts, and user U listens at the one address that answers. In one history U runs the cluster, and any local user may send it events. In another the cluster is down and U is a stranger, who answers as a node would. The client
sees the same in both, so it must serve both or neither. It sends no secret in either. To refuse both would stop every application whose nodes run as a user of their own, which is how they are installed.

A model that reviewed this agreed, unless the client is told whom to trust. Credentials tell it that. The README lists it as a limit, and the test that demanded silence towards U was removed: it contradicted `anotherUsersNodesAreServedAndAThirdUserIsThenRefused`.
