# N8621: a line that had been left out in a gap came late after its log was edited

State: fixed

**Found by** `LogFaultsPropertyTest`, once it allowed no line after its promise again: seed 5215, one of 400 new ones.

**How it showed.** A line was left out, in a gap, since it shared its time with a copy's last ones. Seconds later `sed -i` rewrote the log, and the line was relayed after its promise. It counted once, but a late event may withdraw violations.

**Cause.** A file's mark had the times only of the lines that it had relayed, so the rewritten file's first lines seemed new.

**Fix.** It has those of the lines that were left out too. That can only leave out more, and a line that is left out in time is in a gap.

**Test.** That seed, which now always runs.
