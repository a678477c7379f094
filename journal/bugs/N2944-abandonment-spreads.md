# N2944: a rule that one twin had given up stayed so, and spread to new copies

State: partly fixed

**Found by** a model that reviewed the design, by reading.

**Cause.** An exception that only one node meets, such as a limit of its own, made that copy abandon the rule. That is in its checkpoints and in the state that it gives away. So the sound twin could be replaced by a copy of the other.

**Fix.** A copy sends digests only while it has given up no rule. So one that has, and hears a digest, knows that its twin is sound, and takes the twin's state. It tries that once a minute at most. It gives its own state only to a copy that has no other choice.

**Not used.** Abandoning only by a change that the controller makes would keep twins equal. But both would then stand still whenever there is no leader.

**Test.** `ThrowingRuleTest.aTwinThatGaveUpAloneTakesTheOthersState`.

**Cost.** One transfer of state. The `abandoned` gap that the copy reported stays among the verdicts, though the twin missed nothing.

**Left.** If both twins have given a rule up, a merge with a sound neighbour gives it up there too, with a gap. The balancer would have to know, which takes a new part of the load report. `ThrowingRuleTest.aMergeKeepsTheRuleWhereItWasSound` is expected to fail.
