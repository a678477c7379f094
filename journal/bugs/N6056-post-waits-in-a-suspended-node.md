# N6056: posts that wait in a suspended node are dated late, with no gap

State: fixed

**Found by** a tester, which is a model, with seed 11640000121 `--without RESTORE`, at 24aa8fa6. No other of 2,000 new seeds showed it, and it was not tried on real processes.

**How it showed.** A node that had joined a second earlier was suspended for 1.23 s, with its monotonic clock stopped. Four events without times waited in its socket, and were dated up to 1.2 s late.
There was no `delayed` gap. One of them then lay in a window that it had not been in, which gave a false violation.

**Cause.** The node was suspended before its cluster clock was first set, and `SlewedClock` noted steps only from then on. So the desk did not widen the arrival of posts that had waited in the socket.

**A wrong guess found a second bug.** The posts seemed to arrive 58 ms after the node woke, so their clients were thought to have waited for earlier answers. The fix for that left the seed failing, but a test showed that case to be real too.
A slow answer is a gap once it passes 1 s, but it was timed by the monotonic clock, which had stopped. The lane's watch notices a silence only after 1.2 s.

**Fix.** Steps count from the process's start. And when the clock has stepped ahead by over 0.7 s, a desk with a lease reports slow answers for that stretch.
That does not depend on where an answer was, which may be the desk, the port or the kernel. It is a gap only if a client then has more to send.

**Test.** The seed, in `seeds.csv`, and `SlowAnswersTest.noViolationStandsOnEventsBehindASuspendedNodesAnswer`. Each fails without its half of the fix.
