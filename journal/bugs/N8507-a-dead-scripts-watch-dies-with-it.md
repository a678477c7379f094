# N8507: events of a Python or Node process that was killed in a stall became `clock` gaps

State: fixed

**Found by** a tester, which is a model. It killed Python processes without an agent while the cluster was stalled.

**How it showed.** The next process sent their events with bounds of seconds. Those were gaps of up to 20 s, and made 8,500 true failures suspects.

**Cause.** An emitter watches for slews while it waits, but did not write that down. So whoever finished its copy allowed a tenth of the time to the nearer reading.

**Fix.** After each failed call the sending thread notes in the copy how much slew it has seen since the saved reading, and until when it has watched. The successor allows that, and a tenth only of the time from then to the last event.
It is a file of its own, since 0.4.0 refuses a longer `state`. One that names another reading is ignored.

**Test.** `ClientSettingsTest`, for both languages. In `killed_in_a_stall` the event's bounds were 1.7 s apart before. `slew_before_a_kill` shows that a real slew is still within them.

**A process that is born and dies within one outage** has no reading, so its events were uncertain by a tenth of the whole rest of the outage. It now notes its watch from its start, and the successor must account for the time from that watch's end until its own reading.

| | How the successor does that |
|---|---|
| Python, after Python | The watch also has the monotonic clock's lead on the unslewed one. The change in that lead is all the slew that can matter, whoever ran meanwhile |
| Node | It has measured the clock's rate during its own stalls, and keeps the last 16. It allows all the slew that it has ever seen, and a tenth of the time outside them |

In `born_and_killed_in_an_outage` the bounds were 3.4 s apart before, in both languages. `slew_around_a_kill_in_an_outage` has a real slew before the kill, between the two processes and after, and the event stays within its bounds.
The cost is one small file at each emitter's start.

**What no fix can reach.** Node has no unslewed clock that outlives a thread: the monotonic clock, the wall clock and the uptime are all slewed alike, and its measure is the thread's own CPU time.
Take 20 s in which no Node emitter runs, and the same with 18.2 s on a clock that is slewed by a tenth. Both leave the same files, and the successor reads the same clocks, but the event's true time differs by 1.8 s.
So that time counts a tenth, and over 10 s of it make a gap, which errs towards doubt. Python, after a Node process, has no lead to compare with, and allows the tenth too. An agent avoids both.
Watches of further processes in between could be counted, and [are not](N8905-a-crash-loop-of-node-scripts-is-a-gap.md).
