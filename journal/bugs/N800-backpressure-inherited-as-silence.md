# N800: a restarted bridge inherited backpressure as silence

State: fixed

**Found by** a model that read the fix of [N660](N660-restarting-bridge-holds-rules.md). A test confirmed it.

**How it showed.** A bridge restarted, and a full disk held its events back for 40 s. It restarted again, and was at once a `silent` gap. Its backlog was refused as late.

**Cause.** A bridge that gets no further passes on the time since it was first heard. Backpressure renewed its own wait, but not the time that it passes on.

**Fix.** `Watch.heldBack` renews both. A bridge that keeps restarting holds its rules only for as long as the lane itself keeps it out, and one source wait more.

**Test.** `PostedBridgesTest.backpressureIsNoSilenceForTheNextStartToInherit`.
