# N372: probes that had waited out a leader's pause made it guess the time

State: fixed

**Found by** the simulator, in one of 1,200 seeds with only faults of clocks, processes and the network. It was not tried on real processes.

**How it showed.** The leader was paused for 4.8 s, and a follower's monotonic clock jumped meanwhile. On waking, the leader at once said that it had to guess the time, which is a needless `clock` gap.

**Cause.** A leader that wakes gives the others 3 s to show whether it was paused or its clock jumped (`LeapTrial`). It counted those on its clock less the part of the leap that was not yet borne out.
The probes that had waited for it bore the leap out bit by bit, so the 3 s passed in one moment, before the newest probe could settle it. The follower's heartbeats, which its jump made seem to have left later, counted as dissent.

**Fix.** Only a further leap moves the trial's end.

**Test.** `SlewedClockTest.bearingOutALeapUsesUpNoneOfItsTrial`.

**Tried and undone.** A follower could also leave its jump out of the time for which it held the leader's pulse. But its own next probe ends that dissent, and ten scripted runs in which two followers jump showed no wrong time without the change.
