# N2412: an announced delay is lost in a failover

State: open

**Found by** a tester, which is a model, at commit c0e276ff, with `finds/http/announced_delay_is_lost_in_a_failover.py`. This is its account. No fix has been merged.

Needless refusals and suspects. One ordinary fault. `announced_delay_is_lost_in_a_failover.py`, shown 2 of 2.

An empty post announces `max_delay_ms=60000` just after a node is killed, and gets a 200. Over 30 s later, events that are 10 s old get 422
on the lane that failed over.

**Cause** (patched). `PostDesk.announceDelays` sends `ExpectDelays` once, with no answer, to the primary that it knows.
**Fix:** repeat it until each lane has committed it, as `UnloggedPosts` does. **Elsewhere:** `Post.Expect` in `PostDesk.announce`.
