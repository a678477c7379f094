# W2: a clean stop of a pod lost events, and left a silent source

State: fixed

**Found by** a model that ran the agent as a sidecar. It sent SIGTERM to both processes, and the application finished its request a second later.
Of two holds, one was captured then. Both became suspects, the true violation was not reported, and the source stayed open until someone retired it.

**Cause.** The agent had no shutdown hook. Its design counts on a successor that finds the spools, and a pod's volume has none.

**Fix.** At SIGTERM or SIGINT the agent goes on working until no Python, Node or Java spool has been left for 0.3 s, or until `--drain` (25 s) has passed.
Kubernetes kills after 30 s.

| Option | Outcome |
|---|---|
| Send what is in the spools, and exit | Not built. The application has the same signal, and its last events come later |
| Close the sources that are left when the time is up | Not built. A close says that nothing follows, so a later event would be missed with no gap. They stay open, and the status is 3 |
| Always wait | On a shared host the applications go on, so each restart would have two agents on one log for 25 s, and one's promise could make the other's lines late |
| **Wait, unless another agent has the folder** | Chosen. Agents hold a shared file lock until they are told to stop. An exclusive one would let a frozen agent keep its successor out |

**Tests.** `ClientsInPodsTest`: `anAgentThatIsStoppedSendsItsEmittersLastEventsAndClosesThem`, `itAlsoWaitsForAJavaProcessThatThenDies` and `itLeavesALiveSourceOpenAndGivesWayToItsSuccessor`.

**Cost.** Stopping an agent whose applications go on takes 25 s, during which it still serves them.
