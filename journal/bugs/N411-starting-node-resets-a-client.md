# N411: a node that was starting could reset a client's connection

State: fixed

**Found by** `UpAndNodeTest.aNodeThatIsJoiningKeepsAPostUntilItIsReady`, in a run of all tests on two cores.

**How it showed.** A client that connected as soon as it could had its post answered with a reset.

**Cause.** A node asks whether its port is free before it binds it, and it asked by listening and closing.

**Fix.** It binds a socket that never listens.

**Test.** `FreePortTest.noClientGetsAConnectionFromTheQuestion`. **Cost.** None.
