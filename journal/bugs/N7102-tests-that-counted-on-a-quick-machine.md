# N7102: tests on real processes counted on a quick machine

State: partly fixed

**Found by** CI, which failed in another class each time, and by models that ran the classes under [`.ci/shake`](../../docs/contributing/tests.md). Two failures were the product's: [N7100](N7100-losses-of-the-core-hide-a-slow-clock.md) and [N7101](N7101-a-node-that-is-behind-keeps-no-events.md).

**Cause and fix.** In these the cluster was right. [CI also starves them less](../steady-ci.md).

| Test | Cause | Now |
|---|---|---|
| `BacktestTest` | Its events were kept for 2 minutes, and it took longer | The age is raised once the traffic is sent |
| `NodeRehearsalTest` | Its 12 s included the start. Playing on until a violation, as it next did, could hardly fail | It plays eight seconds from when the sources are let in |
| `OpenNowTest`, `EndingsTest`, `FeedNamesTest`, `RunningClusterTest`, `RefusedPostsTest` | A stall is a `delayed` gap for every type that was posted without times | What must be certain is posted on arrival |
| Every user of `Described.post` | A failover answers 429 or 503 | It sends events again, as the manual tells clients to |
| `RefusedPostsTest`, `EmitterCasesTest`, `ClientCasesTest`, `ClientsTest` | They slept for the other shards, or did not wait, and so could also pass wrongly | `Processes.awaitJudged` waits for every shard's cut, and for its verdicts to be stored |
| `ClientCasesTest` | A client had to emit, or fill its buffer, within a rule's 3 s | A lost event shows at a later `audit` |
| `ClientsTest` | A new log's first batch had 0.5 s to arrive | The log is opened first |
| `NotificationsTest` | A failover repeats verdicts, and behind a repeated storm the next one is only counted | It counts stretches of the log that do not overlap |
| `RelayCallsTest` | It counted calls that real timeouts cause | The test gives the relay its patience |
| `PagerDutyTest` | It waited for one list and checked another, which is written later | It waits for both |
| `LocalFaultsTest` | A type's first post took 0.2 s, and nothing waits for that | The types are announced. The check's excuse for a first post is gone |
| `RepairedFoldersTest`, `OldDataFoldersTest` | They write each node's memory of the time, and read the uptime, the monotonic clock and the wall clock one after another. After a stall between those, the cluster guessed its time, which below level 3 is a gap for every timer. A pause of 0.3 s there gave exactly CI's failure | The clocks are read at one moment. The second also waits for a verdict with a binding |
| `KafkaFaultsTest` | A frozen broker's case had 3 s to spare, and the others slept for the shards | Kafka never gives that broker up. Letting the case wait longer hid its own bug, so it keeps its 9 s. The others use `awaitJudged` |
| `KafkaTest`, `OtlpTest`, `DebeziumTest` | A record had to be written within 4 or 2 s | They allow 15, 15 and 10 s, and the faults that must outlast that are longer too. Kafka's takeover cannot be made longer, so it keeps 4 s |
| `KafkaTest`, again | Its last command had to start and join its group within the 30 s that a silent partition is waited for. In CI at a load of 246 there were gaps, then suspects, and then every record was late. That run did not print its gaps' causes, but a pause of 28 s before that start gave the same sequence, as `silent` and `late` | They are waited for 10 minutes, which passed with that pause. The test times each takeover itself |
| `SecuredClusterTest` | Once under `shake`, a wrong token got no message. Deduced, and not reproduced: a second Escape closes the sign-in until the page opens it again, and the keys were typed in between | It waits until the field is visible too |
| `ConsoleDoubtTest` | A page had to load within the 30 s that a silent source is waited for | It is waited for 10 minutes |

**What failed.** For `RepairedFoldersTest`, the guess that posts had been delayed, and five runs under `shake`, which never met that moment.

Posting only the accepted events of `RefusedPostsTest` on arrival. A refused post that meets backpressure makes its type a posted one too.
A post with a wrong address or parameter cannot count on arrival at all. So those cases allow a `delayed` gap, but only if `Stalls`, which keeps posting to every node, has met a refusal or an answer of over 0.4 s. `PostedTimesTest.aRefusedPostIsAGapForItsKeysAlone` demands no doubt in the simulator.

**Test.** Every class that had failed [has passed under `shake`](../shaken-tests.md), but `NotificationsTest` [failed its second run](N8653-an-alerts-link-gave-an-empty-page.md). Of the two on old folders, only some cases were run so.

**Cost.** The Kafka, Debezium and OTLP tests wait some minutes longer in all.

**Left.** Those three, and `KafkaFaultsTest` with its 3 s, still fail if their writer stalls for longer than they allow: a minute's allowance would add that minute to every verdict that they wait for.
`KafkaFaultsTest` also needs a stopped command's successor within the usual 30 s. About ten classes in `cli` have [not been shaken](../shaken-tests.md#not-shaken) since 0.4.0.

**Seen again.** `KafkaTest.everyCommittedRecordCountsOnceThroughKillsAndRebalances` failed once at f84a0e0b, at a load of over 200 on 32 cores. About 380 rounds had only sampled suspects, and no violation was false.
That fits a mass loss of late records, after no relay had run for longer than the source wait. Holding back the third relay for 36 s also fails it with suspects, though with other keys. The reasons had not been printed, so this is not shown.
It passed under `shake`, and now prints them.
