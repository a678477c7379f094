# N312: both copies of a shard fell behind the trimmed lanes

State: fixed

**Found by** the simulator, in seed 94003118. It has not been tried on real processes.

**How it showed.** After a pause of one node and a kill, each copy asked the other for its state for ever. The shard's state was lost, though no disk had lost a checkpoint.

**Cause.** A copy that loads its checkpoint takes its twin's state instead if that looks cheaper than the replay. The twin had just woken from a pause of 6 s, and took itself for caught up. So the copy went back
behind a checkpoint that it had reported. The twin then reloaded, took that old state in the same way, and wrote it over its own checkpoint. Meanwhile the lanes were trimmed up to what both had reported.

**Fix.** A state that is fetched only because it is cheaper is refused if it is behind the copy's checkpoint in any lane. The copy then loads its own.

**Test.** `StaleTwinTest`, and the seed.

**Cost.** Such a copy replays the lanes.

**Left.** A copy that needs its twin's state still takes an older one: after an upgrade, after a lane lost entries, or when their pasts differ. Refusing it there would keep a wrong state. No run has shown harm from that.
The whole cure is to keep the old checkpoint until the new one is as far in every lane.
