# W16: a redeployed bridge had its backlog refused, after false violations

State: fixed

**Found by** a model that used the product with its default settings.

**How it showed.** A bridge relayed `ship` events, and was down for 5 s. An order that was shipped in that time was a violation. The bridge's next process
then had the shipment refused as late.

**Cause.** Every exit closed a source: the exit hook, an adopter, and `close=true`, which was all that HTTP had. That is right for an application, whose events
stop when it does. A bridge's do not.

**Fix.** A bridge pauses unless it is closed explicitly, and the next source of its name takes over. [bridges.md](../bridges.md) has the design, and the options.
The Python and Node emitters cannot give their own times, so they are never bridges.

**Tests.** `RedeployedBridgeTest` has a pause, a kill, a successor that starts first or declares more types, a power cut, a lane that sheds, and a pause that
becomes a gap. Each also has a true violation. `PostedBridgesTest` has overtaken posts and a failover, `ProcessTest.aBridgePausesAtExitUnlessItWasClosed` the
exit hook, and `OwnTimesOverHttpTest` the parameter.

Once, on three real nodes, two Java bridges relayed 70,000 orders and their shipments, at 1,000 of each a second. The second was ended four times, by SIGTERM and SIGKILL in turn,
and was down for 5 s or more each time. One node was killed and another paused meanwhile. The verdicts were exactly the 70 planted violations.

**Cost.** A bridge that exits for good without `close()` holds its rules for the source wait, and is then a gap until it is retired. Bridges use only the lanes that
the cluster began with, and are not moved. A bridge that is built with an older library still closes.
