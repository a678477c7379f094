# N2204: a flood of several rules deleted a quiet rule's verdicts

State: fixed

**Found by** a tester, which is a model, with `finds/durability/flood_of_several_rules_deletes_others_alerts.py`.

**Cause.** A run of the log names the sizes of only four rules. With more, no few stood out, and the log lost its start
whole.

**Fix.** `RuleSizes` counts every rule, in at most 16 stretches. One total for each rule would not do, since it could
not shrink as verdicts expire. The log's head stores the stretches in a member that 0.2.0 ignores, and a head without it
is read by its runs.

**Test.** `VerdictLogTest.aQuietRuleIsSparedInAFloodOfManyRules`. **Cost.** Up to 16 numbers for each rule in the head.
What 0.2.0 stored is known only by its four largest rules.
