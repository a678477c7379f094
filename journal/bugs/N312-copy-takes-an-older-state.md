# N312: both copies of a shard fell behind the trimmed lanes

State: fixed

**Found by** the simulator, in seed 94003118. It has not been tried on real processes.

**How it showed.** After a pause of one node and a kill, each copy asked the other for its state for ever. The shard's state was lost, though no disk had lost a checkpoint.

**Cause.** A copy that loads its checkpoint takes its twin's state instead if that looks cheaper than the replay. The twin had just woken from a pause of 6 s, and took itself for caught up. So the copy went back
behind a checkpoint that it had reported. The twin then reloaded, took that old state in the same way, and wrote it over its own checkpoint. Meanwhile the lanes were trimmed up to what both had reported.

**Fix.** A twin's state is refused if it is behind the copy's checkpoint in any lane. The copy then loads its own.

**Test.** `StaleTwinTest`, and the seed.

**Cost.** Such a copy replays the lanes. That also goes for one that wants its twin's state after an upgrade or a restore, which no test shows. After an upgrade it asks again, and after a restore it makes a gap of its own.
