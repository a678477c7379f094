# N2410: posts without times were blamed for a fault of a node without a lease

State: fixed

**Found by** a model that tested posts, with `finds/http/untimed_post_is_blamed_for_a_fault.py`, and by one that audited the limits. Release 8f41992a did better. [Leases](../post-leases.md) brought it in, and fault tests were changed to pass with it.

| Case | Cause | Fix |
|---|---|---|
| `paused`, `lost`, `forgotten` | A node without a lease was waited for only within 3 s of another post, and its silence was a gap only once a post followed. So the violation came first | The posted types stay behind every node's last word, and any node's silence or loss is a gap before its time is judged |
| `upload` | A post was dated from its last byte | Its bound reaches back to its first. The port holds its sweep for 1 s, and then tells of the post as kept out. A post that states `max_delay_ms` answers for its own upload |
| `unreached` | The client reached no node | None is possible: see below |

The first design gave a silent node a lease, so that its gap lasted until it returned. Then every lost node would blind the posted types until an operator acted, and the older test of a node that stays paused could not be restored.
The gap now ends 15 s after the map has the node down. From then on it is no part of the cluster, and a client that reaches only it has reached no node. If it returns, it still tells what it turned away.

The second design waited only while some node had a lease. So a job that posts once an hour was still blamed, and so was any client after the only holder had restarted. Lanes now wait for as long as a type counts as posted, which also removed the idle pace of questions.
A new primary has no last word of a node that is already down. So a failover of over 1 s is a gap, unless it took under 5 s and every node that is down was told to stop or seen to end.

**A post from a dead process.** `PostLeasesTest.orOneThatLostPowerJustAfterItsAnswerOrBeforeIt` then failed, because the node's whole absence became a gap. I first blamed a late report that moved its last word back, and made that word only rise. It changed nothing, and was taken out.
A trace showed that the healed link delivered the dead process's post a minute late, and that the lane took it with a gap up to the present. A simulated cut keeps its messages one time in three, so the test had probably passed by its draw of random numbers.
A lane now drops a post that is over 32 s old, which its node has long answered with 503 or not at all, and logs a gap around its arrival. That test's last assertion and its seed are unchanged.

**Why `unreached` cannot be fixed.** Take one run where the capture is sent at 1 s into a link that drops it, and again at 6 s to another node. Take another where it truly happens at 6 s. Every node gets the same bytes at the same times in both.
The second is a true violation in a healthy cluster. So only the sender can tell them apart, by giving the time.
A request whose head has not arrived is in the same case. It has no path or credentials yet, so to doubt for it would let anyone who reaches the port blind the rules. Once its head comes, it is dated from its first byte, and withdraws what it must.
So does a type's first post, which nobody could expect. A type is new again after 7 days without one.

**Tests.** These run with and without a lease again: three in `PostedTimesTest`, two in `DelayedPostsTest`, two in `ScoutAndClockGapTest` and one in `JoiningNodeTest`. `PostLeasesTest` allows no withdrawal in either case.
`aPostThatDiesWithANewNodeBeforeItsFirstReportMissesNoDeadline` allows no violation again. `ArrivalsTest` dates a slow post from its first byte, with no loop, and from its handshake without a stall. `GapEdgesTest` has a slow upload again.
`PostLeasesTest` gained `theFirstPostInTenMinutesIsNotBlamedForAPausedNode`, `norForNodesThatAreLost` and `aPostThatReachesItsLaneAMinuteLateIsAGapOnlyAroundItsArrival`. All three fail on the code before these fixes, the second in two of its three cases.
The script passes in `paused`, `lost`, `forgotten` and `upload`, and so does its control. `unreached` still shows its violation.

Three old expectations were not restored, since each demands a claim that was found to be unsound. The slow upload's gap was narrowed to its keys, and `aRetryThatIsRefusedIsNotBlamedForTheFault` wanted a violation for a key whose capture may be in the paused node ([W9](W9-prompt-retry-is-blamed.md)).
The scout's violation at 4,000 ms was for a post that may be a repeat ([W14](W14-retry-without-a-key-counts-twice.md)).

Three tests demanded the bug, and were replaced. `theLossOfANodeWithoutALeaseDelaysNothing` wanted a violation in a run that no node can tell from `lost`. `orOneThatLostPowerJustAfterItsAnswerOrBeforeIt` wanted a false one until the node was back.
`aPostThatNeverEndsIsSoonPassedAndTurnsNobodyAway` wanted no gap for an unfinished post.

**Cost.** For 7 days after one post without a promise, alerts on its types come up to 0.3 s later. The silence of any node then holds them for up to 5 s, and makes suspects for about 20 s, also where emitters feed those rules. A rule without timers stays in doubt until the gap is dismissed.
A process without a lease that is killed or stopped still makes no gap. An upload that stalls for over 1 s makes suspects of all posted types until it ends or times out, which [N30](N30-half-sent-post.md) had removed at the price of false violations.
The client must be one that may post, and such a client can already make a gap with a line that cannot be read.
