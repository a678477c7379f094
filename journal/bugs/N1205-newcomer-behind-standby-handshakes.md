# N1205: a new source waited behind standby connections, and its events were late

State: fixed

**Found by** the fault check, with TLS, 1,800 sources and seed 61001, on cores that other work kept busy.

**How it showed.** A source that started 5 s after a node's kill had all its 101 events refused as late. It was told so, and no accepted event was lost. But a fault of the cluster's own must make no gap.

**Cause.** The run's record gives it, since a source that has a standby connection asks for acknowledgements only every 2.5 s.

| Seconds | |
|---|---|
| 0.0 | Every lane has a new backup |
| 3.0 | Six lanes invite their sources to it, each 500 a second. The machine finishes about 270 handshakes a second |
| 4.5 | The source starts. Its connection joins the end of its process's queue for handshakes |
| 6.5 | `connect` gives up, and the application emits. The lane is healthy, and its frontier runs on |
| 9.5 | Nearly all standby connections are made |
| 10.7 | The events are refused |

**Fix.** There are two queues, one in the sending process and one at the node. Each is now kept short, and is harmless if it is long.

| Queue | Kept short | Harmless |
|---|---|---|
| The process's | Standby connections take their turn last | `connect` counts that wait as the process's own slowness, as it did for the directory, and so waits up to 15 s |
| The node's, where nothing tells clients apart | A backup with 64 waiting reports no room, so invitations pause | Once a client has waited 1 s, the node's lanes hold the rules, until 2 s after the queue has gone. That also covers older emitters |

The hold lasts `--source-wait` at most, so that a flood of handshakes cannot stop alerts.

On real processes, three nodes with TLS had 4,000 idle sources in one process, and one that kept restarting, all on three cores. A node was killed. It is one run each, and none of the four changes was tried alone.
A queue at the node that many processes make was only simulated.

| | Starts | Slowest `connect` | Events refused |
|---|---|---|---|
| Before | 94 | 2.1 s, and it gave up | 20 |
| After | 88 | 0.8 s | 0 |

**Not chosen.** Having `connect` wait for as long as a node has taken the connection. A frozen cluster would then delay every application's start by 15 s.

**Wrong guesses.** That [tentative frames](../tentative-frames.md) had broken it, since the run was the first with crowded lanes. That the source had dialled the restarting node, whose port opens before it serves: a probe of that passed.

**Left.** A process that was given one address, and queues there for the directory, may pick a lane on a node that held nothing. That is a late newcomer, as if it had been cut off.

**Tests.** `OutagesTest.aSourceThatQueuesForItsHandshakeIsWaitedFor`, in which the one true violation is still reported, and `aQueueThatNeverEndsDelaysAlertsNoLongerThanASilentSource`.
`HandshakeGateTest`, `DirectoryTest.waitingBehindItsOwnHandshakesIsProgress` and `WaitingClientsTest.aNodeInvitesNoStandbyConnectionsWhileManyWait`.
