# V10: new sources and drops that nobody waited for

State: fixed

**Found by** models that reviewed the clients, and checked the promises, on real processes.

| How it showed | Fix | Test |
|---|---|---|
| A parent's promise passed the first event of its forked child, which the agent had not registered yet | No relay promises, or closes, past the last scan before a folder that is not watched yet. After 20 s it goes on, or the others would count as silent | `ClientRelayTest.neitherAPromiseNorTheEndPassesANewcomer` |
| A drop of a type that a Python or Node emitter had not listed was no gap for that type | The emitter marks the type, and the agent adds it to the source's | `ClientFilesTest` |
| `connect()` gave up on a healthy cluster after 2 s, when its own process started slowly | The 2 s count from its last progress, up to 15 s in all. A first version caused [N51](N51-connect-waits.md). The starved run itself was not repeated | `ProcessTest.connectOutwaitsASlowStartOfItsOwnProcess` |
| A Java event after `close()` from an interrupted thread was no gap, since the interrupt closed the new spool's channel | The spool is made with the flag cleared, and again if another interrupt comes | `ProcessTest.aStrayEventOfAnInterruptedThreadIsAGap` |

**Cost.** A host's promises are up to 40 ms older, and wait for each new process's first call.
