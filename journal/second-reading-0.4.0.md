# A second reading of the tests that changed for 0.4.0: feeds and edits

A model that wrote none of these changes read each against its earlier form. It asked whether the test is as strict as before, and whether the change was justified.
It read the diffs and the code under test. It ran only the checks that are marked so, and did not mutate the product.

## Weaker than before

| Test | Change | What is lost | Justified | To restore it |
|---|---|---|---|---|
| `ExportHandlerTest` | Uses `Repeats` | Its helper `seenBy` now turns "new, but perhaps forgotten" into doubt by itself. The product does that in `ReceiverLog`, beside nodes that do not compare IDs, and no test of that package was found to reach the branch | The old class is gone, so it had to change | Restored: `ReceiverLogTest.aRecordThatAPredecessor…` reaches the branch, and fails without it |
| `finds/kafka/formats_under_faults.py` | Debezium's records got keys, after the check had failed. Later it got `--assume same-partition` | Its checks are the same. But changes with no key no longer meet faults | In part. Such changes are now gaps by design, but the option alone would have kept the workload | Restored: the keys are out, and the Debezium command has the option too |
| `finds/connectors/suspended_receiver_cuts_a_gap_short.py` | Beats for 55 s, not 15 s, after it had failed | It allows a verdict 40 s later. Its check for a false violation is the same | Yes. The manual now states a wait of up to 46 s, and `ReceiverLogTest` bounds that from both sides | |
| `ReadingsTest.aFieldThatOneTextLacks…` | Compares declared names | By itself it would pass if a field had no value | Yes. `FieldsAsSentTest` compares each text's value with what it would read alone, with no excuse at level 3 | |
| All tests and seeds | Run with no past | Each checks what it did before. But that is no longer the default, which only five test classes have, and no random seed | Yes | Let some seeds draw the default |

At level 2, `FieldsAsSentTest` excuses the number 5 reaching a `text` field. That is a value where a gap is right, and it lasts until the level is raised.

## As strict, or stricter

| Test | Change | Why it holds |
|---|---|---|
| `StopAndRestoreTest` | Need not keep `events/changed-ns` | `Requests` drops that one value on purpose. Every other is still demanded, now of two backups |
| `RequestCheck` | Expects "200 1", not "422 1" | It is the new promise, and as exact |
| `TraceReaderTest`, `ForeignFeedsTest` | Their posts moved to `PostedEventsTest` | The byte-order mark, the missing time, the trace ID, the unclosed array and `null` are all there. That `null` spares its neighbours is the intended change |
| `SpellingsTest` | "cannot be read", not "is missing" | Both are errors, and the new one names more |
| `finds/http/refused_post_is_misreported.py` | Its first event has a time | It only prepares the case, and would be refused without one |
| `RecordReaderTest` | A repeat beyond the window is a gap | The old expectation was the bug |
| `ReceiverLogTest.thePromiseWaits…` | Its clock runs | The promised times are the same |
| `KafkaFaultsTest` | The file has a timeout that brokers refuse | It is stricter |
| The check of the Collector's defaults | Waits for all 30 violations | The count and the 30 s are the same, and no order of verdicts is promised. Run: it and its control pass |
| The check of a vendor's client file | No longer passes on a log line | It is stricter. Run: it and its control pass |
| The checks with a real MySQL | State what is true of each case, and otherwise demand exit 2 | Gaps now fail too, but for the compressed case, which must name its gap. The quiet case takes the manual's 3 s. Run: all pass. They do not show that a refused command loses nothing once it is told, which only `PartitionTest` does |
| `PartitionTest`, `RowChangeTest` | Precision is stated | Each checks both answers, whatever the times look like. The guesser that the old ones tested is gone |
| `ChangeIdsTest` | Took over three tests of identity | A repeat after a failover is now doubt unless changes are numbered. That is safe, and both cases are tested |
| Five finds of whole seconds, times and keys | Got options, GTIDs, keys or numbers | Their verdicts are the same. `whole_second_hides_later_failures.py` now only guards against a new guesser |
| `finds/connectors/feeds_under_faults.py` | Passes `--assume same-partition` | That is true of its producers, and its checks are the same. Nobody has run it since |
| `EditsKeepTheirPromiseTest.aKeyThatHadNoInstance…` | Skips edits that `apply` refuses | They cannot reach a cluster unless they are `--fresh`. A new test checks the counts that are still taken, and that they are over half |
| `RepeatedRecordsTest` | A log that is observed anew is a gap | The old expectation hid a true violation. Reordered attributes are still a repeat |
| `PostedEventsTest` | Control characters are on the event's own line | The old expectation was the bug. A post with no readable record is still refused |
| `PartitionTest`, `PartitionIdsTest` | Expect the mark of doubt | They add a truncation. They check only the mark, so they missed [N5455](bugs/N5455-old-node-counts-a-doubted-record.md) |
| The simulator's `TimeScale` | Dates a newcomer's drop by the guess | Both ends of the bound now have one scale, and its width is kept. [N5003](bugs/N5003-oracle-dates-a-newcomers-drop-before-the-guess.md) traces one history of seed 97002615. The history that `no-past` gave that seed was not traced, by its author or here |

One commit that changed `TimeScale` also excused seed 5181000094 as N3940, in `seeds.csv`. That was not part of this reading.
