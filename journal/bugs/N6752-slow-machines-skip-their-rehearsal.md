# N6752: the slowest machines skipped their rehearsal

State: fixed

**Found by** a run on [64 machines](../where-the-time-goes-on-machines.md). Two had given up their [rehearsal](../rehearsal.md), and one of those led lanes that fell 7.7 s behind in the cold start. It was never released.

**Cause.** The 32 sources called before the private cluster had a leader. On one slow core their handshakes starved it, and they had only 20 s to connect.

**Fix.** They start once every node is ready, and may take as long as the rehearsal, which is now up to 90 s. None of the next 723 nodes failed to rehearse.

**That fix made a bug.** Of 270 nodes, eleven rehearsed in some 35 s, called the first node for a minute while that was still rehearsing, and exited. A joining node now waits for a minute longer than a rehearsal can take.

**Test.** None but `NodeRehearsalTest`, which passed before too. It takes a starved core, and the wait to join takes minutes.

**Cost.** A new node on a slow machine takes up to 45 s longer to come up.
