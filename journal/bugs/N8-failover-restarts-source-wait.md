# N8: each change of a lane's primary started the source wait again

State: fixed

**Found by** a model, testing real processes.

**How it showed.** A suspect came after 57 s in place of 32 s.

**Cause.** Silence was counted only in the primary's memory.

**Fix.** It is logged in steps of 5 s. A new primary goes on from there, and gives every source 5 s to find it.

**Tests.** `OwnTimesTest`.

**Cost.** One note for each silent source every 5 s.
