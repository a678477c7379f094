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
| `OldDataFoldersTest` | Deduced: a verdict with no binding ended its wait | It waits for one with a binding |

**What failed.** Posting only the accepted events of `RefusedPostsTest` on arrival. A refused post that meets backpressure makes its type a posted one too.
A post with a wrong address or parameter cannot count on arrival at all, so those three cases allow a `delayed` gap and no other. `PostedTimesTest.aRefusedPostIsAGapForItsKeysAlone` demands no doubt in the simulator.

**Test.** Each class passes under `shake`.

**Left.** Why `OldDataFoldersTest` once had a verdict with no binding is not known.
