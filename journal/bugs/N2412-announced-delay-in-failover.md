# N2412: a delay that was announced during a failover was lost

State: fixed

**Found by** a model that tested posts, with `finds/http/announced_delay_is_lost_in_a_failover.py`. An empty post announced 60 s just after a node was killed, and got a 200. Half a minute later, events that were 10 s old were refused as late.

**Cause.** The node told each lane once, with no answer, at the primary that it knew. The news of which types are posted went the same way.

**Fix.** A lane sends either message back once it is committed, and `PostAnnouncer` repeats it until then. That alone would lose the delay with the node that took the post.
So an empty post gets its 200 only when every lane has its delay, and a 503 after 8 s. A post with events does not wait, or one lane's failover would hold up the posts of all. Its own lane has its delay, and the next post announces it again.

No message is new. A lane of release 0.2.0 never answers, so below level 2 each is still sent once.

**Tests.** The first two of `AnnouncedDelaysTest`. Both fail without the fix. The script and its control pass.

**Cost.** An empty post takes 0.1 s longer, and waits through a failover.
