# N3701: mutes ran voters out of heap, and again at a restart

State: partly fixed

**Found by** a tester, which is a model, with `finds/fixes/mutes_run_nodes_out_of_heap.py`. 630 mutes within the limits
stopped both followers of 1 GiB. It is in 0.2.0 too, but [N2722](N2722-mutes-leak.md) made it likelier.

**Cause.** Each change of the settings carries all of them, and voters keep up to 1,000 entries of a generation.

**Fix.** A leader also ends a generation once it has proposed 16 MiB in it. Sending only the values that differ would be
smaller, but is a new message. Once mutes take a million characters, any team's that ended over a day ago make room.

**Test.** `ConsensusTest.changesOfLargeSettingsSoonEndTheirGeneration`.

**Cost.** Each proposal is encoded once more.

**Left.** The leader keeps its last 64 deltas whatever their size, though they share their texts. If 28 teams each use all their room for mutes within a day, the settings are full, and further mutes and destinations are refused. A voter whose stored generation is already too large needs more memory for
one start.
