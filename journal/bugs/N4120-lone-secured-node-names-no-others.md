# N4120: a secured node that is cut off names no other nodes

State: fixed

**Found by** a tester, which is a model, with `finds/promises/small_wrongs.py nodes`.
With the other nodes paused, `GET /v1/verdicts` got 503 without `Slicewatch-Nodes`. So a new reader that had only this address could not learn another.

**Cause.** The route's handler added the header, and `Revocations` refuses before the handler runs. A node that had been cut off since it started lacked it too,
secured or not, because the header was made from the map.

**Fix.** The route adds it to every refusal but a 401, whoever refuses. With no map, a node names the addresses that it has stored.
Other routes' refusals name no nodes, since some are about the very node that was asked, and a command must not take those elsewhere.

**Test.** `SecuredClusterTest.aNodeThatCannotAskTheControllerTakesNoOrderThatCouldBeCarriedOutLater`.

**Cost.** A token that was revoked while the node was cut off learns the nodes' addresses, as it could before.
