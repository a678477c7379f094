# N7802: two rules that filled the memory together stopped intake for good

State: fixed

**Found by** reading, as the rest of [W3](W3-runaway-rule.md). A test demanded it.

**Cause.** `RuleShares` suspended a rule only if it had three quarters of a full copy's instances. It counted those in tiles too, and left out windows and look-ups, so it could also pick a rule that took little memory.

**Fix.** `RuleWeights` estimates each rule's bytes in memory. After 60 s the heaviest is suspended, and the 60 s start again.

| Risk | What prevents it |
|---|---|
| Twins have different rows in memory, and never name the same rule | Every 10 s each names one more, down to a quarter of the heaviest. The controller suspends one at a time |
| The suspension lies behind a backlog, and a second rule goes while the copy works towards it | That time does not count. Once its reserve is gone, the copy gives the first rule up at once |
| Sources or other copies have filled the node, and rule after rule is suspended in vain | A copy asks only if it has an eighth of an equal part of what is short |

**Tests.** `ShareOfMemoryTest`. Its case for rules that share the memory evenly demanded that none be suspended, and now demands one.

**Cost.** A cluster that is too small for its sound rules now loses one of them after a minute, with a gap. Before, it refused every rule's events until a node was added.

**Left.** Doubt, races, windows and look-ups are divided among rules by their keys, and not measured for each. Memory that doubt has filled suspends nothing: see [N7803](N7803-a-dismissal-waits-behind-the-backlog.md).
