# L33: revoked tokens on a full disk and in a long poll, and a stranger on a dead node's port

State: partly fixed

**Found by** three testers, all models, on real processes: of disks, of the runbooks, and of suspicions from reading.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A node with a full disk obeyed every revoked token but the first | The actor that follows the map wrote `membership` on its own thread, and waited there for room | `MembershipKeeper` writes on another thread | `MembershipKeeperTest` |
| A long poll got a verdict 5 s after its token was revoked | The token was checked only when the head arrived | A reader's token is checked again before the answer | `SecuredClusterTest.aLongPollThatOutlastsItsTokenGetsNoVerdict` |

**Cost.** Each request's token is verified up to three times.

**Left.** Without credentials, another user who listens on a dead node's port reads what commands and emitters send there. `StrangerOnAPortTest` is expected to fail.
The check that nodes use does not carry over. Any user may send events to another's node, and root may run commands on any, so neither knows who ought to own the port. That needs a setting, or credentials.
