# V31: `gaps dismiss --all` dismissed gaps that opened later

State: fixed

**Found by** two models on real processes: a tester with a record of clients' requests, and one who followed the runbooks.

**How it showed.** A source fell silent, and the operator dismissed an old gap. When the source's gap opened 25 s later, 40 of 40 timeouts were violations, while it was listed as open.

**Cause.** A gap is placed at its start, and shards apply notices by place. So the dismissal, placed at the present, came after a gap that was logged later. Any lane's dismissal took every lane's gaps.

**Fix.** The node asks all lanes for their frontiers, waits up to 2 s for them to reach the call, and puts the least of each type in the notice. Nothing can be logged there later. For each rule the notice covers
only what is placed up to its types' frontier. Each lane dismisses by ID what it has logged beyond that: its open gaps, and its last 100 closed ones. Joined gaps keep their latest place, and an ended gap its first.

Placing the dismissal at each lane's own frontier fails when another lane is behind. Giving gaps their lane and offset would have changed every stored doubt. The frontier alone was not enough: `DelayedPostsTest` dismisses
a gap that the rule has not reached, which led to the IDs. They were first kept only in the primary's memory, and a failover lost them. They are now in the head.

**Tests.** `GapScenariosTest`, `DropScenariosTest`, `OwnTimesTest`. Both scripts pass.

**Cost.** The command takes up to 2 s longer. There is a new kind of notice. Dropped events that a waiting rule has not reached are not covered, and the command says so.
