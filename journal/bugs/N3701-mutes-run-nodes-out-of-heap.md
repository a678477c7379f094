# N3701: mutes ran voters out of heap, and again at a restart

State: fixed

**Found by** a tester, which is a model, with `finds/fixes/mutes_run_nodes_out_of_heap.py`. 630 mutes within the limits
stopped both followers of 1 GiB. It is in 0.2.0 too, but [N2722](N2722-mutes-leak.md) made it likelier.

**Cause.** Each change of the settings carries all of them, and voters keep up to 1,000 entries of a generation.

**Fix.** A leader also ends a generation once it has proposed 16 MiB in it. Sending only the values that differ would be
smaller, but is a new message. Once mutes take a million characters, any team's that ended over a day ago make room.

**That was not enough.** The script had not been run again, and a node still died after 796 mutes. I guessed that the second ledger, of learned maps, was to blame, or the count of bytes that each leader started again. With both bounded, a node died after 785.
The cause was that a generation stayed in memory after its end. MicroRaft's timer for its report, which is set to about eight minutes, held the whole log.

**Second fix.**

- `RaftScheduler` drops its tasks when its group stops.
- Both ledgers go by the size of their own file (`MapLedger.isLong`).
- A leader keeps at most 2M characters of settings among the differences for nodes that lag, and otherwise sends the map.
- A ledger is decoded one record at a time, and keeps the settings of only its last two entries that have any. So a start needs little more heap than the file's size.
- Once mutes take 2M characters, a team may have 5,000. So a few teams cannot fill the settings.

**Test.** `ConsensusTest`, from `changesOfLargeSettingsSoonEndTheirGeneration` to `aNodeThatMissesChangesOfLargeSettingsGetsThemOnce`. `MuteRoutesTest.whenMutesFillHalfOfTheSettingsEachTeamStillHasAFew`. The script and its control pass. A start on a large ledger of 0.2.0 has no test.

**Cost.** A node that lags while the settings are large gets the whole map.
