# N228: a replaced machine that kept restarting locked its successor out, once that had a new disk

State: fixed

**Found by** a model that tested the operator's runbooks on real processes.

**How it showed.** While the successor was down, the old machine with the same `--host` was admitted. The successor then started on an empty folder, and exited with 3 at every start.

**Cause.** Neither folder was the listed one, so the process that had called first won.

**Fix.** An unlisted folder does not oppose another at the same address. The controller lists the one that echoes its pulse, which is the one that the address leads to. The other then exits.

**Test.** The last part of `UpAndNodeTest.aReplacedMachineThatCallsItselfByItsSuccessorsAddressStops`, which was not run without the fix. The first script passes.

**Cost.** The two take each other's links until one is listed.
