# N8101: with a large state, a node that stayed short of CPU was not relieved

State: fixed

**Found by** a model, with a new test of the balancer that had the main job's 215 million rows.

**How it showed.** A node had 0.9 of a core for 1.15 cores of work. It was rightly counted as a quarter of its size, gave half a copy away, and then stayed behind for good beside five nodes that were 70% idle.

**Cause.** Once a fifth of the memory is in use, uneven memory costs as much as uneven CPU. A node's cost is weighed by its capacity, so the memory that the small node would free counted for a quarter of what its taker would gain.
The earlier tests had few rows.

**Fix.** A move off a node that is behind, and has more work than it can do, is weighed by CPU alone. The taker must still have the memory.

**Test.** `PaybackTest.oneThatStaysSoIsRelievedThoughItsMemoryIsNoFullerThanOthers`.
