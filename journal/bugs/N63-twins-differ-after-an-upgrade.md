# N63: after an upgrade, twins differ about events that were dropped just before it

State: open

**Found by** a model that upgraded real nodes from baf7057 while a source dropped events.

**How it showed.** Both shards said "twins differ" for as long as those drops bore on their bindings. Of 165 failures, 15 were both a violation and a suspect. None was false.

**Cause.** By reading: twins checkpoint at different cuts. One restores a drop as baf7057 judged it, and the other judges it again with the fix of V25, which doubts less.
Any fix that changes what is kept about an event has this effect between the two cuts.

**Not tried.** Twins could start from one twin's checkpoint when its format is older. Leaving old cases out of the digest would not do, since the other twin's are new.

**Left.** All of it, and it has no JUnit test, which would need two twins' checkpoints from the older build. Dismissing those gaps should end it, which was not tried.
