# N490: cluster time once came back 10 ms behind after an outage

State: partly fixed

**Found by** the fault check, in one run on four busy cores: `faultcheck/run local --seed 1 --seconds 180 --partitions --rate 2000 --sources 8`.

**How it showed.** Every node was restarted. For 4 s an emitter's bounds were about 16 ms wide and held the truth. They then narrowed around a time that was 9.7 ms behind, which broke `TIME_RUNS_TRUE`.
No verdict was false, but a timer that spanned the outage was too long by that much.

**Likely cause.** The error is one step of the uptime, which counts in 10 ms. A node measures an outage by its monotonic clock only if the uptime agrees within one step, and otherwise by the uptime.
Rounding alone can use up that step, so any pause between the two readings chose the coarse clock. The fix of [W26](W26-a-containers-own-uptime.md) had just put a file's reading between them.

**Fix.** The uptime is read last, and the monotonic clock may be two steps ahead of it. No suspension can put it ahead.

**Test.** `ClockHolesTest.aBusyNodeStillTakesTheTimeFromItsMonotonicClock`.

**Left.** Nodes do not log their votes, so that cause is not proved. A vote that was slow on the network could have shifted the time as far.
