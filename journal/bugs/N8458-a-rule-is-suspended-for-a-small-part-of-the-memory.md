# N8458: when many rules fill the memory together, one with little of it is suspended in vain

State: open

**Found by** a model, in both of two runs on real processes, with [N8457](N8457-a-rule-is-suspended-while-its-copy-still-works.md).

**How it showed.** 200 rules with windows took about 200 MB of each leading copy, on nodes of 768 MiB. The rule that was suspended had none of that. It lost 400,000 instances, with a gap, and the copies stayed full.

**Cause.** The heaviest rule goes first, [however small its part](N7802-two-rules-fill-the-memory.md). Each rule with windows had a two-hundredth.

| Weighed | Catch |
|---|---|
| Suspend no rule for less than some part of the memory | With enough like rules nothing is ever suspended, and intake stops for good |
| Suspend as many as free enough, all at once | It loses dozens of rules where a node more loses none |
| Rank by what each has grown, or by what it frees for each instance that it loses | Both twins must name the rule. A twin that has rested is still in front of the burst, and names only the rule that was there before |

A fix must first let the twin that is furthest decide alone.

**Test.** `RuleSharesTest.noRuleIsSuspendedAloneForAFortiethOfTheMemory` is expected to fail.
