# N2944: a rule that one twin had given up stayed so, and spread to new copies

State: fixed

**Found by** a model that reviewed the design, by reading.

**Cause.** An exception that only one node meets, such as a limit of its own, made that copy abandon the rule. That is in its checkpoints and in the state that it gives away. So the sound twin could be replaced by a copy of the other.

**Fix.** A copy sends digests only while it has given up no rule. So one that has, and hears a digest, knows that its twin is sound, and takes the twin's state. It tries that once a minute at most. It gives its own state only to a copy that has no other choice.

**Not used.** Abandoning only by a change that the controller makes would keep twins equal. But both would then stand still whenever there is no leader.

**Test.** `ThrowingRuleTest.aTwinThatGaveUpAloneTakesTheOthersState`.

**Cost.** One transfer of state. The `abandoned` gap that the copy reported stays among the verdicts, though the twin missed nothing.

**Merges.** If both twins had given a rule up, a merge with a sound neighbour gave it up there too, since an engine has one cut for each rule. A copy's load report now says that it has given up a rule, and such a range is not merged until the rule is removed or changed.
A leader of 0.2.0 skips that part of the report. `ThrowingRuleTest.aMergeKeepsTheRuleWhereItWasSound` failed before.

A merge that is decided in the seconds before the report arrives still goes ahead, with a gap. The result is the same as if the merge had come first, and the merged shard had met the bug. The first case of `ThrowingRuleTest` keeps the reports back, so that it still covers this.
