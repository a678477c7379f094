# N2702: an old change was compiled from a misprint, and every node stopped

State: partly fixed

**Found by** a tester, which is a model, with `finds/teams/old_change_recompiled_stops_all_nodes.py`.

**How it showed.** A declaration had `-(5)`. After other edits, all nodes halted and refused their checkpoints.

**Cause.** `RuleEdit` stored a print of the declaration, with `-5`. That gave the rule another key once the whole files were dropped.

**Fix.** Edits hold declarations as written, and are kept only if they compile to the same declarations and keys. The desk links the new program before it commits, and any failure is a refusal.
The printer keeps those brackets, and prints a duration past 292 years in days. In a cluster that an earlier release ran, files with a negated number in brackets stay whole.

**Test.** `RuleChangesTest.anEditKeepsItsDeclarationsAsTheyWereWrittenAndEachRuleIsHeldOnce`, `ProgramTest.aPrintedDeclarationCompilesToTheSame`. Keeping an older cluster's files whole has no test. What is left is an expected failure in `RepairedFoldersTest`.

**Cost.** Each `apply` links one more program.

**Left.** A cluster that 0.2.0 has already stopped is not repaired. After the upgrade its nodes run and refuse their checkpoints, as `finds/teams/upgrade_after_misprint.py release` shows. Two repairs were weighed, and neither was built.

| Repair | Why not |
|---|---|
| Restoring the brackets from the newest whole files | A cluster that survived the misprint has checkpoints under the misprinted key, and the same map. This would stop it. So it needs an operator's command that rewrites the stored edit, which is the next thing to try |
| Accepting the old key in a checkpoint | The misprint also adds a version where the whole files begin, which shifts the indexes of all later rules |

It needs no restore, though. `status` advises `node vouch N --restored` for each node. In two runs that got checking going again. In the one that was read to its end, all 30 stored violations stayed, and both rules reported a gap. The instances are lost, so the script's two repeats still have no verdict.
