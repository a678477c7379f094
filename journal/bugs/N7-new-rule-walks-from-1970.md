# N7: a new rule's first alerts were late, since it walked from 1970

State: fixed

**Found by** a model testing real processes with 3,000 rules and 60,000 instances.

**Cause.** A new rule's cut starts at zero. On a shard with many rows, a rule moves only a part of the way to its limit in each step, also through the years before it existed.

**Fix.** `Checker.stopNs` takes a rule to its start in one step. In the reproduction, the new rules' alerts now take 0.5 to 0.6 s, as the old rule's do.

**Test.** `TimelinessTest.aNewRuleTakesNoMoreTurnsToStartOnAShardWithManyRows`. Turns take no time in the simulator, so it counts tasks: about 9,500 without the fix. **Cost.** None known.
