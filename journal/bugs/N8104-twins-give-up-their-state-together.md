# N8104: after a long catch-up many twins give up their state at once, and a failover then replays minutes

State: open

**Found by** a model, on [six machines](../six-machines-carry-it.md#the-last-build-on-busy-hosts) with busy hosts, at 65c82cbc.

**How it showed.** Twins trailed by up to 120 s. When their leaders were level, eleven began to copy their leaders' state within 14 s, and most took 10 to 60 s for it. A node was killed meanwhile.
One range then had no running copy, and `status` advised `vouch --restored`, though its twin had a checkpoint. The twin went back to that, 190 s behind. A disk ran low, lanes held sources back for about a minute, and alerts were up to 101 s late.
In another run three twins began again every minute for four minutes, without ending. No event was lost, and no verdict was wrong.

**Cause,** from the logs. A twin has no state while it copies, and nothing limits how many do so at once. Why three did not end was not traced.

**To try.** Let one or two copy at a time on each node. Do not advise a vouch while a copy has a checkpoint to go back to.

**Test.** None.
