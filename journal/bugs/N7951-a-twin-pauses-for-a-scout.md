# N7951: a twin pauses for a copy that scouts, and neither works off the backlog

State: fixed

**Found by** a model, in the counters of a cold start on three nodes, where the load's own cores were short and sources were overdue for 10 s.

**How it showed.** One range's rules stood still for 12 s after the sources were back, and alerts were up to 26 s late. No verdict is known to be affected.

**Cause.** A copy that scouts reports its scout's place, and leaves its engine's backlog to its twin. The scout was over 3 s late, so the twin took it for a leader in a catch-up, and paused.
[Keeping the chosen leader within 5 s](../feeding-leaders.md#which-twin-leads) probably made that likelier. The cause was read from the counters and the code.

**Fix.** A twin does not pause while it hears that the other copy scouts. It still rests while its node is short of CPU. The cold start was not run again.

**Test.** `BacklogTest.aTwinDoesNotStayPausedForACopyThatScouts` failed before.
