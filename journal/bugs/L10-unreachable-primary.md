# L10: a source that could not reach its lane's primary lost all its events

State: fixed

**Found by** a model that checked clients' records against the promises on real processes, and by a review of the documented limits.

**How it showed.** For 45 s clients could not reach one node, though the other nodes could, and clients reached those. 137,683 events of five watched sources were then
refused as late, and 5,027 of 6,828 true violations were never reported.

**Cause.** An emitter asked other nodes only for the directory, which named the same primary. The lane counted the time as silence.

**Fix.** Any node passes a connection on to a lane's primary (`Detours`, `DetouredClients`). Its frames travel as numbered messages, and a missing number ends the connection,
which the emitter's protocol survives already. An emitter whose primary has not even told the time for 3 s tries such a detour *beside* its connection, and changes over only if
the detour answers and the direct way still has not. It comes back the same way. So a busy or dead primary causes no wave of new connections, and no source stays on a detour
after an outage.

Stopping the source's silence clock, which the finder suggested, would have held up its rules for as long as the fault lasts, and then overflowed its buffer. Moving the lane
only helps until another client cannot reach the next node.

**Test.** `UnreachablePrimaryTest`, which also loses messages on the detour. It now demands the alerts before the network heals.

**Cost.** One more thread on each node. Events on a detour cross the network twice, and their error bounds are wider by that hop. The protocol's version stays: an older node
answers a detour with the directory, and an older emitter never asks for one.

**Left.** A link that was up and goes silent is noticed after about 4 s, so a `--source-wait` below that still makes a gap.
