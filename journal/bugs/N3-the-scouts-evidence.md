# N3: the scout's violations had other evidence than the engine's

State: fixed

**Found by** a model that compared a cluster with `check`, under stalls.

**How it showed.** A hold on a closed account, reported while another source was slow, did not show the `close`. The log keeps the first verdict with an ID.

**Cause.** The scout kept the first and the last two steps of the binding's own row. A row keeps its opening, its last arrow and its last change, and
a copy takes the last two from its parent.

**Fix.** `Recollections` keeps those three for each level, as rows do.

**Tests.** `ScoutTest` now compares evidence too, in its scenarios and its seeded cases. One of the seeds showed that an event which steps a binding
twice is listed twice.
