# Tests under `shake`, before 0.5.0

These are all the runs that one model made to see whether [N7102](bugs/N7102-tests-that-counted-on-a-quick-machine.md)'s fixes hold. Two failed. A case of `SecuredClusterTest` was then changed as that file says, and run once more. The second run of `NotificationsTest` led to [a fix in the product](bugs/N8653-an-alerts-link-gave-an-empty-page.md), and another model made [the runs after it](#after-the-fix-of-n8653).

Each class ran under its own `.ci/shake --hogs 2`, on four cores that it shared with up to five others. The classes that had failed ran three to five at a time, so with six to ten busy loops, as when they failed.
The machine has 32 cores, and the load is that of all its work at a run's end. `shake` pauses one process at a time, and Maven and its shells are among them, so not every pause meets the product.
One pass shows little about a rare failure. The date was not moved on for `OldDataFoldersTest`, and slow disks were not tried.

## The classes that had failed

| Class | Commit | Pauses | Cases | Took | Load | Result |
|---|---|---|---|---|---|---|
| `BacktestTest` | 35c6abf4 | 44 of 1 to 3 s | 8 | 161 s | 269 | passed |
| `BacktestTest` | 9a7b8eba | 51 of 1 to 3 s | 8 | 215 s | 53 | passed |
| `ClientCasesTest` | 35c6abf4 | 15 of 1 to 3 s | 9 | 84 s | 228 | passed |
| `ClientCasesTest` | 9a7b8eba | 30 of 1 to 3 s | 9 | 140 s | 62 | passed |
| `ClientSettingsTest` | 35c6abf4 | 49 of 1 to 3 s | 22 | 220 s | 252 | passed |
| `ClientSettingsTest` | 2c27d84d | 91 of 1 to 3 s | 23 | 362 s | 86 | passed |
| `FeedNamesTest` | 35c6abf4 | 14 of 1 to 3 s | 1 | 56 s | 243 | passed |
| `FeedNamesTest` | 9a7b8eba | 14 of 1 to 3 s | 1 | 64 s | 41 | passed |
| `NodeRehearsalTest` | 35c6abf4 | 22 of 1 to 3 s | 1 | 75 s | 257 | passed |
| `NodeRehearsalTest` | 9a7b8eba | 21 of 1 to 3 s | 1 | 73 s | 51 | passed |
| `NotificationsTest` | 35c6abf4 | 30 of 1 to 3 s | 2 | 115 s | 206 | passed |
| `NotificationsTest` | 9a7b8eba | 22 of 1 to 3 s | 2 | 98 s | 27 | **failed** |
| `OldDataFoldersTest.keepsEveryVerdict…` | 35c6abf4 | 22 of 1 to 3 s | 4 | 108 s | 248 | passed |
| `OldDataFoldersTest.keepsEveryVerdict…` | 9a7b8eba | 46 of 1 to 3 s | 4 | 196 s | 59 | passed |
| `OpenNowTest` | 35c6abf4 | 26 of 1 to 3 s | 1 | 103 s | 229 | passed |
| `OpenNowTest` | 9a7b8eba | 20 of 1 to 3 s | 1 | 93 s | 44 | passed |
| `RefusedPostsTest` | 35c6abf4 | 21 of 1 to 3 s | 17 | 78 s | 206 | passed |
| `RefusedPostsTest` | 8904426a | 35 of 1 to 3 s | 17 | 129 s | 72 | passed |
| `RelayCallsTest` | 35c6abf4 | 9 of 1 to 3 s | 6 | 36 s | 231 | passed |
| `RelayCallsTest` | 9a7b8eba | 13 of 1 to 3 s | 6 | 49 s | 40 | passed |
| `RunningClusterTest` | 35c6abf4 | 22 of 1 to 3 s | 12 | 88 s | 262 | passed |
| `RunningClusterTest` | 9a7b8eba | 30 of 1 to 3 s | 12 | 109 s | 45 | passed |

## The others

| Class | Commit | Pauses | Cases | Took | Load | Result |
|---|---|---|---|---|---|---|
| `ConsoleListsTest` | 35c6abf4 | 29 of 0.3 to 2 s | 7 | 105 s | 244 | passed |
| `EndingsTest` | 35c6abf4 | 49 of 0.3 to 2 s | 2 | 160 s | 226 | passed |
| `ProcessTest` | 35c6abf4 | 22 of 0.3 to 2 s | 24 | 100 s | 220 | passed |
| `TeamsTest` | 35c6abf4 | 72 of 0.3 to 2 s | 1 | 222 s | 216 | passed |
| `AlertmanagerTest`, `CourierTest`, `PagerDutyTest`, `PostWarmUpTest` | 35c6abf4 | 25 of 0.3 to 2 s | 60 | 86 s | 227 | passed |
| `DebeziumTest` | 35c6abf4 | 63 of 0.3 to 2 s | 1 | 202 s | 228 | passed |
| `KafkaExportTest` | 35c6abf4 | 8 of 0.3 to 2 s | 1 | 30 s | 230 | passed |
| `KafkaTest` | 35c6abf4 | 96 of 0.3 to 2 s | 8 | 276 s | 228 | passed |
| `OtlpTest` | 35c6abf4 | 36 of 0.3 to 2 s | 2 | 108 s | 199 | passed |
| `CutOffNodeTest` | 35c6abf4 | 18 of 0.3 to 2 s | 1 | 54 s | 197 | passed |
| `OlderNodeTest` | 35c6abf4 | 15 of 0.3 to 2 s | 1 | 55 s | 197 | passed |
| `RecordsAndWindowsTest` | 35c6abf4 | 17 of 0.3 to 2 s | 3 | 50 s | 164 | passed |
| `TutorialTest` | 35c6abf4 | 27 of 0.3 to 2 s | 1 | 76 s | 160 | passed |
| `ClientRelayTest`, `ClientTimesTest`, `FrozenBrokerTest`, `PartitionTest`, `LogFilesTest`, `UnendedLinesTest`, `LogFaultsPropertyTest` | 35c6abf4 | 152 of 0.3 to 2 s | 308 | 515 s | 138 | passed |
| `ConsoleInAnOutageTest` | 35c6abf4 | 26 of 0.3 to 2 s | 1 | 76 s | 137 | passed |
| `ExamplesOnAClusterTest` | 35c6abf4 | 26 of 0.3 to 2 s | 1 | 90 s | 120 | passed |
| `ShippedPostsTest` | 35c6abf4 | 17 of 0.3 to 2 s | 7 | 62 s | 114 | passed |
| `SendTest` | 35c6abf4 | 18 of 0.3 to 2 s | 2 | 56 s | 111 | passed |
| `NodeHostTest` | 35c6abf4 | 21 of 0.3 to 2 s | 3 | 66 s | 100 | passed |
| `KafkaFaultsTest` | 35c6abf4 | 283 of 0.3 to 2 s | 13 | 870 s | 101 | passed |
| `OwnTimesOverHttpTest` | 35c6abf4 | 18 of 0.3 to 2 s | 13 | 74 s | 103 | passed |
| `DoubtCommandsTest` | 35c6abf4 | 18 of 0.3 to 2 s | 2 | 44 s | 103 | passed |
| `TruthfulAnswersTest` | 35c6abf4 | 19 of 0.3 to 2 s | 8 | 52 s | 88 | passed |
| `SuspensionCommandsTest` | 35c6abf4 | 17 of 0.3 to 2 s | 2 | 54 s | 88 | passed |
| `LargePostsTest` | 35c6abf4 | 22 of 0.3 to 2 s | 2 | 80 s | 90 | passed |
| `VisibleDoubtTest` | 35c6abf4 | 26 of 0.3 to 2 s | 5 | 95 s | 89 | passed |
| `ConsoleTruthTest` | 35c6abf4 | 30 of 0.3 to 2 s | 11 | 94 s | 87 | passed |
| `UpAndNodeTest.aDrainThatIsCancelled…` | 8904426a | 22 of 1 to 3 s | 1 | 99 s | 86 | passed |
| `LostVerdictsTest` | 8904426a | 25 of 1 to 3 s | 1 | 106 s | 83 | passed |
| `ChangingRulesTest` | 35c6abf4 | 46 of 0.3 to 2 s | 3 | 122 s | 83 | passed |
| `StoredVerdictsTest` | 35c6abf4 | 28 of 0.3 to 2 s | 3 | 93 s | 64 | passed |
| `ConsoleTest` | 35c6abf4 | 22 of 0.3 to 2 s | 1 | 77 s | 82 | passed |
| `JsonAcrossChangesTest` | 35c6abf4 | 64 of 0.3 to 2 s | 10 | 171 s | 80 | passed |
| `StrictReceiversTest` | 35c6abf4 | 44 of 0.3 to 2 s | 4 | 134 s | 90 | passed |
| `DemoTest` | 35c6abf4 | 18 of 0.3 to 2 s | 1 | 60 s | 115 | passed |
| `EmitterCasesTest` | 35c6abf4 | 50 of 0.3 to 2 s | 5 | 163 s | 88 | passed |
| `StopAndRestoreTest` | 35c6abf4 | 117 of 0.3 to 2 s | 6 | 362 s | 77 | passed |
| `KafkaTest` | 2c27d84d | 103 of 0.3 to 2 s | 8 | 325 s | 78 | passed |
| `ClientsTest` | 35c6abf4 | 35 of 0.3 to 2 s | 4 | 111 s | 86 | passed |
| `KafkaTest.everyCommitted…` | 2c27d84d | 27 of 0.3 to 2 s | 1 | 94 s | 80 | passed |
| `ConsoleDoubtTest` | 35c6abf4 | 24 of 0.3 to 2 s | 10 | 86 s | 69 | passed |
| `AlertmanagerTest` | 9a7b8eba | 15 of 0.3 to 2 s | 23 | 54 s | 72 | passed |
| `RollingUpgradeTest` | 35c6abf4 | 70 of 0.3 to 2 s | 1 | 211 s | 70 | passed |
| `SecuredClusterTest` | 35c6abf4 | 194 of 0.3 to 2 s | 9 | 629 s | 50 | **failed** |
| `SecuredClusterTest.theConsoleSays…` | 9a7b8eba | 19 of 0.3 to 2 s | 1 | 54 s | 39 | passed |
| `UpAndNodeTest` | 35c6abf4 | 260 of 0.3 to 2 s | 15 | 775 s | 34 | passed |

The runs of one case of `KafkaTest` and of `SecuredClusterTest` had those tests' changes, which were not yet committed.

## After the fix of N8653

These ran one at a time on four cores. `NotificationsTest` had the seed with which it had failed.

| Class | Commit | Busy loops | Pauses | Cases | Took | Load | Result |
|---|---|---|---|---|---|---|---|
| `NotificationsTest` | 7269b254 | 2 | 11 of 1 to 3 s | 2 | 61 s | 96 | passed |
| `PagesAcrossFailoverTest` | 7269b254 | 6 | 11 of 0.3 to 2 s | 1 | 27 s | 119 | passed |
| `PagesAcrossFailoverTest` | 7269b254 | 2 | 6 of 1 to 3 s | 1 | 19 s | 139 | passed |

## The console's tests, and those of Kafka's audit and of pages

These ran once each at db1c7eaa, one row at a time, on four cores with six busy loops. The console's now share their set-up, in `ConsoleOnACluster`.

| Class | Pauses of 0.3 to 2 s | Cases | Took | Load | Result |
|---|---|---|---|---|---|
| `ConsoleListsTest` | 19 | 8 | 60 s | 150 | passed |
| `ConsoleTruthTest` | 15 | 11 | 64 s | 130 | passed |
| `ConsoleDoubtTest` | 26 | 10 | 73 s | 76 | passed |
| `PagesAcrossFailoverTest` | 10 | 1 | 30 s | 97 | passed |
| `OffsetAuditTest`, `VerdictFinderTest`, `PagerDutyTest` | 11 | 32 | 41 s | 110 | passed, but for N8605's case, which is expected to fail |

## Not shaken

`BenchTest`, `BenchShapesTest`, `ClientsInPodsTest`, `ClientInstallTest`, `FloodsTest`, `KubernetesTest`, `RepairedFoldersTest`, `SmallNodesTest`, `TwoReleasesTest`, the other cases of `OldDataFoldersTest`, the classes of `cli` that take under ten seconds, and the fault check.

`LocalFaultsTest` passed once at 2c27d84d without `shake`, in 241 s on five shared cores. In CI at a load of 250 it [did not catch up in time](bugs/N8652-the-fault-check-doubted-a-true-mass-loss.md).
