# N112: when a node paused, new Python sources were late though their agent ran

State: fixed

**Found by** a model that tested the emitters on five real nodes. baf7057 has it too.

**How it showed.** Each job made an emitter with a name of its own. Those that began in a pause of 3 s had their events refused as late: 39 needless inconclusive verdicts, and no false violation.

**Cause.** Since [V10](V10-sources-not-waited-for.md) a host's watched sources wait in a newcomer's place. But a source's lane went by its name, so they held other lanes than the one that judged the newcomer late. V10's test had forked children, which share their parent's name.

**Fix.** An agent's sources share one lane, which goes by the kernel's boot ID. The host's name would not do, since a container's changes with its agent. The emitter's files say so, by their version. Marking them in the agent caused [N161](N161-upgraded-agent-doubles-events.md).

**Tests.** `ClientRelayTest.aLogGoesToItsHostsLane` and the one after it.

**Cost.** One host's Python and Node events all go through one lane. A relayed batch has one more field, so nodes are upgraded before agents, and agents before emitters. Emitters of earlier releases keep the bug.
