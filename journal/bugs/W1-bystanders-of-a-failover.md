# W1: after a failover, live sources of the heir's other lane were called silent

State: fixed

**Found by** a model that timed failovers on real processes, with TLS, 7,900 sources and `--source-wait 5s`.

**How it showed.** A lane's primary was killed, and its sources queued at the node that took over. Forty connections of that node's own lane were reset meanwhile. Those sources dialled again, waited in the same queue,
were called silent, and had 67 and 295 events refused as late, in two runs of two.

**Cause.** A lane stopped counting silence while its *own* sources were finding a new primary. But the queues belong to the node: its threads for TLS handshakes, and each sender's limit of 64 handshakes with one address.

**Fix.** No lane counts silence while its node may have sources waiting. There are two signs of that, since the node can see only one of the queues:

| Sign | Covers |
|---|---|
| A source found a new primary on this node in the last second, in any lane (`Reconnections`) | The senders' queues |
| A client has waited over 1 s for its turn at a handshake (`WaitingClients`) | The node's queue, whoever fills it: new sources, HTTPS clients, or a crowd whose connections a firewall has reset |

| Option that lost | Why |
|---|---|
| Stop the count for a second whenever any source connects | A fleet of short jobs, or one source that flaps, would stop it for ever, and a dead source would then hold its rules for ever |
| Have the handshake threads tell the lanes | They run at a low priority, so they are starved exactly when they have something to tell. The lanes ask instead |
| Stop the count once a client has waited 50 ms | Built first: see [N666](N666-busy-port-hides-silence.md) |
| Stop the count while the queue is not empty | With many HTTPS clients it may never be, though nobody waits long |

**The first form could stop the count for good.** In one run of the fault check, a restarted node counted no silence for 110 s, so a vanished source held its rule. A client left the list when its handler heard that it had closed, but
Netty tells no handler of a channel that closes between two threads. That cause is from reading. The list now asks the oldest channel whether it is open, and needs no word.

**Tests.** `BystanderTest`, which also demands the gap once the crowd has passed and the source is truly silent, and `WaitingClientsTest`.

**Cost.** A source that dies during a failover is waited for until the crowd has passed, and then for the usual time.
