# N8809: a backtest with a hole reports a key that can fail only once a second time

State: open

**Found by** the simulator, in seed 14900000651, which breaks `BACKTEST_AGREES`. It does so at `118eb36e` too.

**How it shows.** A rule fails once for each key, and then stays in a state with no way out. A restore left a hole in the kept events. The backtest has the key's true violation at 4.7 s, and a false one at 19.4 s. The live verdicts passed the oracle.

**Cause, by reading.** Each stretch gets a new engine, whose past is a gap. Under a gap a failure is a violation if the key has surely failed, then or earlier, since an earlier failure in the gap has had no verdict.
But this past includes the earlier stretch, where it has had one. That was not confirmed by a run.

**Not tried,** for lack of time. The later engine could be told that its past may hold reported failures, as after a lost state. Or one engine could go on through the hole, with a gap for just that time.

**Test.** The seed, in `seeds.csv`. It has no scripted test.
