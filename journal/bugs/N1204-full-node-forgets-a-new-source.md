# N1204: a source that started while its node was full was not waited for

State: partly fixed

**Found by** a model tester's fault check on three nodes with 2,000 open files each, and 3,000 sources.

**How it showed.** While a node was paused or dead, a source that restarted had all its events refused as late, and its rule gave suspects and wrong counts. Alerts stood still for all 23 s of a long kill.

**Cause.** A node without room closed a connection before it had read the hello. Sources that a lane knew were waited for, but a new one was known to nobody, so the frontier ran past its events.

**A wrong guess.** Standby connections were not the cause. With 2,000 files a node holds 1,275 sources, so two survivors could not hold 3,000 in any case. Reading did find one way in which standbys could keep a source out:
they are closed on their lanes' threads, and while those were busy, more standbys were let in up to the last file.

| Option | |
|---|---|
| Hold the lane's frontier while it turns anyone away | Sources on a detour try the direct way every 10 s, and would stop every rule for nothing |
| Let the sources that do not fit take turns | Every rule waits for the unluckiest of them, and each turn costs a handshake |
| Keep fewer files for logs and peers | Rows on disk may need 500, and a log that cannot open a file stops its node |
| **Show the lane the first frame, and then close** | Kept. The lane opens the source, as if the connection had broken after the hello |

**Fix.** That, and a standby connection is refused before a working one would be.

**The same fault check afterwards** still fails. In two runs, no restarting source had an event refused, and no certain violation was missed. Alerts stood still through the long kill in both, as below. The first run lost most of its cores
to other work at the kill. It then took over two minutes to catch up, and gave three inconclusive verdicts that the check calls needless, two of them where it expected a race. Those were not traced.

Both also showed that a node which had returned got no lane for 8 s, since backups were moved only in calm. Those of an overfull node are now moved at once.

**What remains.** While the nodes that are up cannot hold all sources, rules wait for those that are kept out, and `status` says so.

**Tests.** `UnreachablePrimaryTest.aSourceThatStartsWhileEveryNodeIsFullIsWaitedFor`, and in `PortTest`, `aNodeThatSourcesHaveFilledStillAnswersHttpAndTheDirectory` and `standbysThatTheirLanesAreTooBusyToCloseStillLeaveRoomForASource`.

**Large hellos.** The first fix read at most 64 KiB, so that refused connections could not fill the heap. A source with a larger hello was still not waited for. The frame is now read as any emitter's is, up to the protocol's 1 MiB.
The half-read frames of all refused connections share 1/32 of the heap, and so do those that wait for a busy lane. An emitter whose frame finds no room shows it at its next try. `PortTest.aFullNodeShowsItsLaneEvenALargeHello` failed before.

**Left.** The wait above, while the nodes that are up cannot hold all sources. It loses nothing, and ends when a node returns or joins. Taking turns was weighed again, and not built. A full node cannot tell a source that has no other way from one on a detour, which tries the direct way every 10 s. So it would close working connections for good while other nodes have room.
With turns of 10 s, 2,500 sources would also take a core in handshakes. `PortTest.aSourceThatAFullNodeKeepsOutGetsATurn` is expected to fail.
