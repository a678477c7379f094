# A second reading of the tests that changed for 0.3.0

A test that is wrong may be replaced only by one as strict, and someone who did not write the change must check that. A model that wrote none of these read each diff.
It ran only what it added itself, so those additions have had no second reader.

## Tests

| Test | As strict? |
|---|---|
| `PostLeasesTest` | Stricter: no withdrawal with or without a lease, and no violation where a false one was demanded. `theLossOfANodeWithoutALease…` takes a suspect for a violation. That is right, since the same bytes reach every node if the capture died there, and a later violation is still demanded. The new `orOneThatHadLongBeenDown…` passes only because its node returns, so the other ending was added ([N4081](bugs/N4081-post-to-a-node-that-was-long-cut-off.md)) |
| `PostedTimesTest` | Stricter. Every case stays, and one again allows no violation |
| `DelayedPostsTest` | Stricter than in 0.2.0. Without a lease the node stays paused, as before leases. Keys that were not posted in a gap are still not demanded to be exact, as they were then: that narrowing was unsound ([W9](bugs/W9-prompt-retry-is-blamed.md)) |
| `ScoutAndClockGapTest` | Stricter than in 0.2.0. The violation at 4,000 ms that 8f41992a demanded is still a suspect ([W14](bugs/W14-retry-without-a-key-counts-twice.md)) |
| `JoiningNodeTest` | Stricter. The deleted case is back for a post that the node held, and also checks the frontier |
| `ArrivalsTest` | Yes. A gap may stand for the wait, and either must reach back to the first byte |
| `DoubtInTurnsTest`, `RecentTagsTest` | Stricter. A known failure must now pass, and the lost lines moved into helpers |
| `MuteRoutesTest` | Yes. Only additions |
| `IndirectDoubtTest` | **It was not shown, and now is.** Two cases went because `apply` refuses their edits, but no test had those texts. `EditsThatNeedFreshTest` now has both, and they are refused. An edit that a 0.2.0 node has applied is not covered. The digests' case now needs a step that reads the window, which is later than before, but the old case never passed |
| `DoubtLifetimeTest` (V22) | Stricter. The known failure passes unchanged, and a harder one takes its mark |
| `MultipliedEntriesTest` | The part that was read mends a new test's setup, and also demands that nothing was dropped |
| `OtlpTest` | Yes. An unlisted type must be rejected, where it was answered with `{}`. It no longer demands a log line for a repeat that the cluster now knows |
| `NumberedSendersTest` | Stricter. The same losses are demanded after the delay, with a start in place of 0 |
| `StandstillTest` | Yes. It is still exact, and the wait starts 2 s sooner |
| `LaggingBridgeTest` | Stricter: no verdict at all, where a suspect was demanded |
| `BridgesTest`, `OldDataFoldersTest` | Yes. No assertion of 0.2.0 was removed or changed |
| `ReleasedShapesTest` | Looser in form: a record may gain components if it is never inside a compact message. Its file is byte for byte that of c0e276ff again, so [N3961](bugs/N3961-releases-could-not-read-each-others-probes.md) would now fail it. That 0.2.0 skips unknown components is shown only by runs beside it |
| `ClockElectionTest` | Yes. Arguments only |
| `FeedNamesTest` | Same assertions, but **the workload changed**: it announces its types before the first post. That is what the manual asks of a sender, and the test is of names. So it no longer shows that a type's first post can be late |
| `EmitterCasesTest` | Yes. It only waits for every shard before it reads |
| `ClientsTest` | Same assertions, but its log is now opened before the first event's time is read. So it no longer sends a first batch with events |
| `StandstillTest` (N3305) | Right to remove. The known failure had the input of a passing test and the opposite assertion. Ten minutes of waiting is now a limit, with a proof like that of N667 |
| `ReceiverLogTest` | Yes. Its clock moves in steps, and each step has one more assertion |
| `LeadersDriftTest` | Stricter. One known failure must now pass |
| `IndirectDoubtTest`, a drop from before level 2 | Yes. It dismisses the drop's own ID, and a new case shows that `unsure` no longer ends it |
| `ClientTimesTest`, `PartitionTest`, `RenamesTest`, `RelayedEventsTest`, `UnawaitedPostsTest`, `killed_process` in `settings.py` | Yes. Helpers and signatures changed, and no assertion did |
| `EntryPiecesTest` (N4141) | As strict on pieces below level 2, and stricter on progress: all 512 ranges get the entry, at most half at once. It lost one check. It no longer shows that an entry which waits at level 1 is released by the change of level, though that path remains |
| `VerdictLogTest` (N3105) | As strict on what readers see. **Looser on the disk:** the trim is demanded 18 minutes later. That is the fix's stated cost, and a new case shows that expired verdicts give way when room is needed. Accepted |

An earlier reader's judgements of `BalancerTest`, `ThrowingRuleTest`, `SameFileNameTest`, `RuleEditsTest`, `ClientRelayTest`, `ProcessTest`, `EveryHistoryTest` and the clients' tests were not repeated.
It found `settings.py` and `ProcessTest` slightly looser, and they have not been tightened.

## Scripts

| Script | As strict? |
|---|---|
| `teams/requests_at_once_break_quotas.py` | **It could pass on nothing.** An operator now adds the destinations, and 30 refusals would also have kept the quota. It now demands at least one |
| `teams/second_mute_undoes_first.py` | Yes. An operator adds the team's webhook, and the script still needs its deliveries |
| `emitters/reboot_gap_misses_unheard_java_events.py` | Yes. Only the spool's folder moved |
| `kafka/debezium_recipe.py`, `feeds/debezium_misses_changes.py` | Yes. Each sets an option that brings back the trigger which the new recipe removed. So those cases do not test the recipe as printed |
| `connectors/send_omits_debeziums_gap.py` | Yes. It takes one named refusal, with no verdict, and never in the control |
| `connectors/bound_of_one_second_is_a_gap.py` | Yes. The largest value that is allowed must give the same ten violations. The promise is narrower, since `1s` is refused |
| `kafka/unknown_schemas_stop_partition.py`, `dismissals/sources.py` | Yes. The old cases keep their limits, and a missing lag counts as not caught up |
| `upgrade/rolling_upgrade.py` | **Slightly looser.** A backtest with holes may show a message as `?`, which the manual allows. Its rule, key and time must still be those of a stored violation |

## Proofs behind two limits

| Limit | Judgement |
|---|---|
| A post without a time whose head reached no node ([N2410](bugs/N2410-posts-without-times-during-fault.md), N414) | Sound. A healthy cluster gets the same bytes as for a true violation |
| The same row's "or reaches only one that the cluster has had down for over 15 s" | **Not proved.** The cluster knows that a member is missing. It is now a known issue, N4081 |
| When a node that was never ready turned posts away (N1241) | The journal had no proof. [N4082](bugs/N4082-new-node-withdraws-all-the-past.md) gives one for the moment itself. "All the past" does not follow from it, and is now that known issue. Neither can give a false violation |
| Times that crawl (N667) | Sound. Any least rate of progress refuses a healthy bridge's dense burst |
