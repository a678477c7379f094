# N5600: a short pause of a node withdraws true violations up to 15 s later

State: fixed

**Found by** a model that paused real nodes for 1.15 s while one client posted without times. When other sources posted once, 11 s later, up to 12 s of true violations were withdrawn.
It reported the same of 0.3.0. It guessed the cause from the code, and the simulator confirmed the guess.

**Cause.** A lane whose failover takes over 1 s suspects that posts were kept out, and logs a gap if a post comes within 15 s. Only the first lane [hears the nodes](../nodes-as-sources.md), and so knows
of the posts of all lanes. Any other knew only its own. With none, it let rules judge on, and its first post then made a gap that reached back to the failover.
A longer pause hides part of this, since the first lane then logs a gap for the silent node.

**Fix.** The watermark that a lane follows now carries the time of the last post, as each node's promise does. Both go to `PostTrouble.lastPostWas`. So a lane learns of a post no later than of a watermark
that passes it, and logs the gap first. The message belongs to level 3. Below that, every lane that takes posts hears the nodes itself.

| Option that lost, by reasoning | Why |
|---|---|
| Every slow failover is a gap at once | It would blind posted types for a week after one `curl` |
| The gap starts at the lane's first post | That post may be a retry of one that the failover kept out, so a false violation would stand |

**Test.** `PostWatermarkTest.aLanesFirstPostAfterItsFailoverWithdrawsNothingIfOtherLanesHadPosts`. Both cases fail without the fix.
The first versions passed without it. A pause alone made no gap in the simulator, whose failover seems too quick, and silencing both copies of the lane made no failover. The test now stalls the primary before the pause.
On real processes, in one run with six pauses, 1,751 violations stood, and none was false or withdrawn.

**Cost.** While posts are coming in any lane, each failover of over 1 s makes a gap of about 19 s, as the docs say. Its failures are suspects from the start.
Before, a lane that got no post in that time made none, and those violations stood.

**Left.** If no lane has a post until some seconds after the failover, that post may be a retry, and its gap still withdraws, as in [N951](N951-an-idle-nodes-failure-withdraws.md).
