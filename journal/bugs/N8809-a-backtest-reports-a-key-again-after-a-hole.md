# N8809: a backtest with a hole reported a key that can fail only once a second time

State: fixed

**Found by** the simulator, in seed 14900000651, which broke `BACKTEST_AGREES`. It did so at `118eb36e` too.

**How it showed.** A rule fails once for each key, and then stays in a state with no way out. A restore left a hole in the kept events. The backtest had the key's true violation at 4.7 s, and a false one at 19.4 s. The live verdicts passed the oracle.

**Cause.** Each stretch gets a new engine, whose past is a gap. A failure is a violation if a gap can only have brought it forward, since the earlier one has then had no verdict. But this past includes the earlier stretch, where it has had one.

**Fix.** The engine already asks whether an earlier text of the rule may have reported such a failure. After a hole, a backtest tells its engine that the answer is yes. Only a backtest sets that, and it only makes suspects of violations.
A step that fails whatever came before is still a violation.

| Option that lost | Why |
|---|---|
| Remember the keys that have failed, and doubt their later violations | The verdict does not say whether it rests on the past, so independent failures would be suspects too |
| One engine through the hole, with a gap for just that time | It would doubt less, but changes how every stretch begins |

**Test.** `KeptEventsTest.norIsAFailureFromBeforeItTakenForOneThatNobodyHasReported` and the seed failed before.

**Cost.** After a hole, a key's first failure of that kind is a suspect, even if it had none before the hole.

**Left.** A shard that has lost its state starts with a `forgotten` gap, in which failures may have been reported too. Whether it has the same fault was not tested.
