# N2410: posts without times were blamed for a fault of a node without a lease

State: partly fixed

**Found by** a model that tested posts, with `finds/http/untimed_post_is_blamed_for_a_fault.py`, and by one that audited the limits. Release 8f41992a did better. [Leases](../post-leases.md) brought it in, and fault tests were changed to pass with it.

| Case | Cause | Fix |
|---|---|---|
| `paused`, `lost`, `forgotten` | A node without a lease was waited for only within 3 s of another post, and its silence was a gap only once a post followed. So the violation came first | While any lease runs, the posted types stay behind every node's last word, and any node's silence or loss is a gap before its time is judged |
| `upload` | A post was dated from its last byte | Its bound reaches back to its first. The port holds its sweep for 1 s, and then tells of the post as kept out. A post that states `max_delay_ms` answers for its own upload |
| `unreached` | The client reached no node | None is possible: see below |

The first design gave a silent node a lease, so that its gap lasted until it returned. Then every lost node would blind the posted types until an operator acted, and the older test of a node that stays paused could not be restored.
The gap now ends 15 s after the map has the node down. From then on it is no part of the cluster, and a client that reaches only it has reached no node. If it returns, it still tells what it turned away.

**Unsettled.** `PostLeasesTest.orOneThatLostPowerJustAfterItsAnswerOrBeforeIt` fails, because the node's whole absence becomes a gap. I first blamed a late report that moved its last word back, and made that word only rise. It changed nothing.
A trace shows the cause: the healed link delivers the dead process's post a minute late, and the lane takes it with a gap from its arrival. Why the test did not meet that before is not known.

**Why `unreached` cannot be fixed.** Take one run where the capture is sent at 1 s into a link that drops it, and again at 6 s to another node. Take another where it truly happens at 6 s. Every node gets the same bytes at the same times in both.
The second is a true violation in a healthy cluster. So only the sender can tell them apart, by giving the time.

**Tests.** These run with and without a lease again: three in `PostedTimesTest`, two in `DelayedPostsTest`, two in `ScoutAndClockGapTest` and one in `JoiningNodeTest`. `PostLeasesTest` allows no withdrawal in either case.
`aPostThatDiesWithANewNodeBeforeItsFirstReportMissesNoDeadline` allows no violation again. `ArrivalsTest` dates a slow post from its first byte, with no loop.

Three tests demanded the bug, and were replaced. `theLossOfANodeWithoutALeaseDelaysNothing` wanted a violation in a run that no node can tell from `lost`. `orOneThatLostPowerJustAfterItsAnswerOrBeforeIt` wanted a false one until the node was back.
`aPostThatNeverEndsIsSoonPassedAndTurnsNobodyAway` wanted no gap for an unfinished post.

**Cost.** While posts come, the silence of any node holds their alerts for up to 5 s, and makes suspects for about 20 s. An upload that stalls for over 1 s makes suspects of all posted types until it ends or times out, which [N30](N30-half-sent-post.md) had removed at the price of false violations.
The client must be one that may post, and such a client can already make a gap with a line that cannot be read.

**Left.** With no lease anywhere, so after 10 minutes without a post, a silent node is a gap only once a post follows. The violation is then raised and withdrawn (`PostLeasesTest.theFirstPostInTenMinutesIsNotBlamedForAPausedNode`).
Closing that would make every lost node a gap for a week after one post, also for rules that emitters feed. The same goes for a node that is down already when all lanes get new primaries, and for a post whose head alone takes over a second.
