# N112: when a node paused, new Python sources were late though their agent ran

State: fixed

**Found by** a model that tested the emitters on five real nodes. baf7057 has it too.

**How it showed.** Each job made an emitter with a name of its own. Those that began in a pause of 3 s had their events refused as late: 39 needless inconclusive verdicts, and no false violation.

**Cause.** Since [V10](V10-sources-not-waited-for.md) a host's watched sources wait in a newcomer's place. But a source's lane went by its name, so they held other lanes than the one that judged the newcomer late. V10's test had forked children, which share their parent's name.

**Fix.** An agent's sources share one lane, which goes by the kernel's boot ID. The host's name would not do, since a container's changes with its agent. A source that an earlier release began must stay where it is, so the agent marks
the others before their first batch. Deciding by whether a folder was there at the agent's start would have let two agents put one source in two lanes.

**Tests.** `ClientRelayTest.aNewLogGoesToItsHostsLaneAndTheNextAgentKeepsItThere` and the one after it.

**Cost.** One host's Python and Node events all go through one lane. A relayed batch has one more field, so nodes are upgraded before agents.
