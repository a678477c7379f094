# N8652: the fault check did not believe a mass loss that ended after its last drop

State: fixed

**Found by** CI, in `LocalFaultsTest` at f84a0e0b, beside other work at a load of about 250 on 32 cores. Its history was kept.

**How it showed.** 64 alerts were "lost", 65 races unreported and 135 suspects needless. All were suspects of one `overflow` gap. The cluster also had not caught up 2 minutes after either fault.

**Cause.** The check was wrong about the gap. A full buffer keeps no times for its last drops, so their stretch ends when it has room again. That was 0.9 s after the last drop, and 15 ms before the client saw its answer. The check believed only stretches that end at a drop.
No earlier run had kept that small buffer full for so long: 42 s.

The slow recovery was starvation. Each node got 0.35 to 0.4 of a core, and one took 18 s to start.

**Fix.** A stretch may also end where its own source got an answer for which it had waited during one of the drops, within the same error bounds. The limit of 2 minutes is unchanged, so the test still fails on such a machine.

**Test.** `PaymentMassLossesTest.unlessItEndsWhereItsSourcesFullBufferWasAnsweredFor`, in which four near misses excuse nothing. The kept history now breaks only `RECOVERS_UNAIDED`.
