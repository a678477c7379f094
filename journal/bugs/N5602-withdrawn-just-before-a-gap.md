# N5602: a true violation just before a `delayed` gap is withdrawn

State: open

**Found by** a tester, which is a model, with a checker that is not in this repository. It failed two [runs under faults](../promises-checked-for-0.4.0.md), with one violation each.

**How it shows.** Posts without times are held up, and a gap begins. A violation from 10 to 50 ms before the gap's start is reported, and then withdrawn for that gap. It becomes a suspect.
At 55cfcd18 a script that pauses the posts' node twice showed it in 1 of 4 turns. With one pause, and at 18d8358e, it showed in none of 4, which proves little.

**Cause.** Read, and not proved. The gap starts at the lane's frontier, so the shard may have judged right up to it. `LateNews.widened` then moves its start back by 50 ms and more, for error bounds. It was 50, 117 and 587 ms in these runs.

**A wrong guess.** The first sighting was put down to N5600. It showed again after that fix.

**Fix.** None yet. **Test.** None yet.
