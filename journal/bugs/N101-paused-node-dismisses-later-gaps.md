# N101: a node that was paused inside `gaps dismiss --all` dismissed later gaps

State: fixed

**Found by** a model that tried to break the [fix of V31](V31-dismiss-all-takes-later-gaps.md) on real processes. That fix widened the window from milliseconds to 2 s, and baf7057 passed the tester's script.

**How it showed.** The command went on to another node and ended. A source then stalled, and its gap opened. The first node woke, and dismissed that gap too: ten false violations.

**Cause.** A request's age was checked only before its route ran, and this route waits for the lanes.

**Fix.** The dismissal expires 12 s after the route began, by the cluster's time, and lanes ignore it then. A check in the node would have left a pause between the check and the message.

**Test.** `OwnTimesTest.aDismissalThatHasExpiredDoesNothing`. **Cost.** While a lane is down for longer, the command has to try again.
