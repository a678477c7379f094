# N120: a replaced machine that kept its own name ran as the same node, beside its successor

State: fixed

**Found by** a model that tested the operator's runbooks on real processes. The fixes of [N22](N22-two-nodes-one-id.md) and [N45](N45-replaced-machine-returns.md) missed it.

**How it showed.** A new machine took a dead node's name. The old one booted again, with the same `--host` and `--port`. Both ran as that node, and one more kill left the controller with no leader.

**Cause.** Both defences compared the address that a process gives for itself. A successor has the same one by definition.

**Fix.** A hello between nodes carries its folder's ID, so a second process is known by that too, and exits with 3. The folder that the map lists always wins, so a successor that was paused keeps its place.
The map lists another folder only once that process has echoed a pulse, which proves that the address leads to it.

**Test.** `UpAndNodeTest.aReplacedMachineThatCallsItselfByItsSuccessorsAddressStops`, which failed without the folder's check. The first script passes. On real processes the successor also kept its place through a pause and a restart, in one run of each. No test covers those.

**Cost.** Eight bytes in a hello, and one more round trip before a new folder is admitted.

**Left.** While its successor is down, the old machine gets no answer, and waits without saying why.
