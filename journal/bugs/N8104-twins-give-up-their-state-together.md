# N8104: after a long catch-up many twins give up their state at once, and a failover then replays minutes

State: fixed

**Found by** a model, on [six machines](../six-machines-carry-it.md#the-last-build-on-busy-hosts) with busy hosts, at 65c82cbc.

**How it showed.** Twins trailed by up to 120 s. When their leaders were level, eleven began to copy their leaders' state within 14 s, and most took 10 to 60 s for it. A node was killed meanwhile.
One range then had no running copy, and `status` advised `vouch --restored`, though its twin had a checkpoint. The twin went back to that, 190 s behind. A disk ran low, lanes held sources back for about a minute, and alerts were up to 101 s late.
In another run three twins began again every minute for four minutes, without ending. No event was lost, and no verdict was wrong.

**Cause.** A twin dropped its state before it had even asked for its leader's. `status` took every copy that was fetching for one with no state at all.
Why three did not end was not traced. By reading, a transfer of over 45 s brings a state that is over 45 s old, which calls for the next.

**Fix.** A twin [keeps its state while it copies](../catching-up-by-copying.md), paused, and goes on from it within 3 s if pages stop coming. It gives the state up only once pages come and its node has no room for both.
It then has another phase than a copy with no checkpoint, so no vouch is advised, and it stops waiting for a leader that the map calls down. It copies only for a trail of over twice what its last transfer took.

**Tests.** The three cases of `TrailingTwinTest`, which failed without the fix, and `CopyingCostTest`. The run on six machines was not repeated.

**Cost.** A node with room holds two states of a range during a transfer.

**Left.** On a node whose memory is over seven eighths full, with the room for snapshots of its windows, a leader's death during a transfer still costs a replay from the twin's checkpoint. That is up to two minutes older than the state that it gave up.
