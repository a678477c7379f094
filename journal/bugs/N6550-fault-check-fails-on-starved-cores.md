# N6550: the fault check fell behind on starved cores, and had a gap

State: open

**Found by** a tester, which is a model, at bfb054c0: `faultcheck/run local --seed 971010 --part 2 --rate 2000 --sources 8`. It had three cores, which CI also used. The three nodes got about 1.3 cores in all.

**How it showed.** Two minutes after the first fault, checking was 86 s behind. It caught up once the load had ended. One script's source had a `silent` gap, and then late events.
So 20 true violations said "counted ?" where the check wanted a number. It named no false alert.

**Twice more.** That command passed at b67779f6 on six cores. But part 4 (seed 981004, b67779f6) and part 7 (seed 981007, da494474) failed in the same way, each while another scenario shared the six cores.
Each time the source was a script whose agent the check had just killed, while a node was starting.

**Cause.** The check kills that agent, and takes for granted that the next one serves within its source wait of 12 s. The gap is a true one if it does not.

| Seen | Figures |
|---|---|
| Part 4 | The next script was watched 11.7 s after the kill. Another agent took 11.0 s to start at about that time, and 1.1 s at best |
| Part 7, from the kernel's `schedstat` | In its first 9.2 s the new agent's main thread ran for 0.6 s, and waited for a core for 7.4 s. For 3 s more it waited for other threads, presumably for its first calls over TLS |
| Other starts in those runs | The same 0.5 to 0.6 s of running. The wait for a core was 0.2 s with cores to spare, and usually 1 to 3 s |

So the agent was starved. No verdict was false. `SOURCES_RESTART_SAFELY` and `NO_LOST_ALERT` break because a message in that gap says "counted ?".
In part 7 the gap also gave one rule 101 suspects at once. A notification spells out 100, as the manual says, and the check waits for every ID. That broke `WEBHOOKS_ARE_NOTIFIED` and `RECOVERS_UNAIDED`.

**Left.** The check was not changed: to excuse a slow start would also excuse an agent that starts slowly by its own fault. It needs the four cores that its page asks for, to itself.
