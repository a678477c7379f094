# N6600: after a pause of 60 s, checking stood still for 30 s more

State: fixed

**Found by** a model, with counters of what feeds and shards wait for, at 2M events/s on 12 cores.

**How it showed.** Every shard waited for input on idle cores. Seven feeds waited for room, and one could read its log and did not. It came in three of four runs, those in which twins trailed as the pause began.

**Cause.** A feed that serves a backlog rests for half as long as it worked, or twice as long for a twin. It measured that by the clock, so a process that was stopped in a delivery had worked for a minute.

**Wrong guesses.** A throttled disk, and a cycle among the cursors' waits.

**Fix.** A delivery counts for at most 100 ms. A shard's turn, which earns rests in the same way, counts for at most 2 s.

**Test.** `BacklogTest.aFeedWhoseProcessWasStoppedInADeliveryGoesOnAtOnce`, which fails without it. The turn's limit has none.
