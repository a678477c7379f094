# N8458: when many rules fill the memory together, one with little of it is suspended in vain

State: partly fixed

**Found by** a model, in both of two runs on real processes, with [N8457](N8457-a-rule-is-suspended-while-its-copy-still-works.md).

**How it showed.** 200 rules with windows took about 200 MB of each leading copy, on nodes of 768 MiB. The rule that was suspended had none of that. It lost 400,000 instances, with a gap, and the copies stayed full.

**Cause.** The heaviest rule goes first, [however small its part](N7802-two-rules-fill-the-memory.md). Each rule with windows had a two-hundredth.

**Why the memory was full.** Windows can go to disk, so those copies should never have stood still. But a rule's entries left only once it had 4,096, and only when that rule took a step. So 200 rules pinned 200 MB between them, and a copy that stood still sent none.

**Fix.** Once memory is tight, 64 entries are enough. A copy that stands still or rests now sends windows and look-ups to disk too. No verdict depends on where an entry lies.

Two nodes of 768 MiB took 80,000 payments of 4,000 payers, under 200 rules with windows and one with 60,000 instances. Each figure is one run.

| Build | Outcome |
|---|---|
| Before | Both copies stood still for want of memory, and gave no violation in 200 s. Rules with windows were given up meanwhile |
| After | No copy stood still. All 201 violations came, and the copies were level 100 s after the burst |

`ManySmallMapsTest` failed before, for windows and for look-ups.

**Cost.** Windows that come from disk at each step are slow: that run checked a sixth of a second each second.

**Left.** Dozens of rules can still fill the memory with what cannot leave it, such as their instances' hashes. The heaviest then goes, and another each minute. Each other policy trades one loss for another:

| Weighed | Catch |
|---|---|
| Suspend no rule for less than some part of the memory | With enough like rules nothing is ever suspended, and intake stops for good |
| Suspend as many as free enough, all at once | It loses dozens of rules where a node more loses none |
| Rank by what each has grown, or by what it frees for each instance that it loses | Both twins must name the rule. A twin that has rested is still in front of the burst, and names only the rule that was there before |

A fix must first let the twin that is furthest decide alone.

**Test.** `RuleSharesTest.noRuleIsSuspendedAloneForAFortiethOfTheMemory` is expected to fail.
