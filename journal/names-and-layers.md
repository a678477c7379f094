# Names of classes, and layers of packages

At 8f41992a, 74 class names were used more than once, many others were metaphors that only their authors knew, and the packages had four cycles. Now no two top-level classes
in main code share a name, and there is no cycle. `ArchitectureTest` keeps both so. Older files in this journal, with their patches and programs, use the [old names](#old-names).

## Names

175 classes were renamed. Of two with one name, the one in the public API or nearer to the docs' word kept it. Words that the docs define, such as scout, sieve and vouch, stayed.
A nested class may repeat a name where its owner tells them apart, as in `Verdict.Gap`.

No format changed. Messages travel under the IDs of `message-ids.txt`, and no stored or sent component was renamed. Three type names changed in `released-shapes.txt`, and nothing else there.
The simulator's fingerprint of a run hashes the names of message classes, so it differs from before.

## Layers

[The architecture](../docs/contributing/architecture.md#packages) has the order.

| Cycle | How it was broken | Not chosen |
|---|---|---|
| `cluster`: every actor used `node`, which starts them | What they share is in `services`, with the three messages about links that they exchange with their agent | |
| `lane` and `feed` | What a reader sees of a lane's log is in `entries`, below both | |
| `lane` and `kept` | A lane writes to an `EntryArchive` | |
| `engine`: `Engine` handed out its parts, and they reached each other through it | Parts see only `EngineCore`, and get lower parts in their constructors. `Engine` is in `rows`, beside its one implementation | Moving some 40 values to a new package, which changes the imports of most files |
| `gaps` with `races`, `windows` and `lookups` | `gaps` asks through `OtherDoubts`, `RaceFacts` and `Withdrawer.Indirect` | |
| `GapHooks` named types of `gaps` | Notices and snapshots go straight to `Doubts` | Moving `Gap` and `GapNotice` down, which would shrink `gaps` only on paper |
| `order` and the sieve | `TraceSink.of` became `rows.EngineSink` | |
| `rules` with `syntax` and `program` | Files and their errors belong to `syntax`, whose compiler returns the parts of a `RuleSet` | Dropping `RuleSet.compile`, which 150 files call |
| `emitter` with `host` and `sender` | `Credentials` belongs to `host`, and `ClockReadings` is given its clock | |

Gaps and races still call each other at run time. The interfaces only name what each needs. Classes inside one package still form cycles.

The test checks the compiled classes of the command, and also the imports of every module. The second sees inlined constants, and spares the command's tests a dependency on the simulator.

## Repeated and unused code

A search of the compiled classes for members that nothing calls or reads found six methods and two fields to delete, and no class. The sieve has made no path needless, since the engine still takes
every step that it passes on. No property or constant in main code switches to a design that lost.

Seven runs of six or more equal lines were joined. Those that remain are lists of parameters, copies of a record with one change, methods that an interface demands, and the set-up of tests and of the benchmark's stories.

## Old names

Tests were renamed with their classes.

| Package | Renamed |
|---|---|
| `bench` | `Crowds` → `CrowdProfiles`, `Moment` → `EffectiveTime`, `Script` → `PlayerScript`, `Source` → `LoadSource`, `Subscriber` → `VerdictSubscriber`, `Tally` → `PartTally`, `Timeline` → `RunTimeline` |
| `cluster.clock` | `Guess` → `TimeGuess`, `Lean` → `SkewCorrection`, `LeapTrial` → `LeapCheck`, `LoneClock` → `UnconfirmedClock` |
| `cluster.control` | `Checkpoints` → `LaneTrimmer`, `Draft` → `MapDraft`, `Reply` → `OperatorReply`, `Request` → `OperatorRequest`, `Waits` → `ControllerWaits` |
| `cluster.control.balance` | `Budget` → `MoveBudget`, `Heirs` → `BackupSpreader`, `Plan` → `MovePlan`, `Steadiness` → `MoveRateLimit` |
| `cluster.control.consensus` | `Entry` → `RaftEntry`, `Impasse` → `MissingQuorum`, `Lapses` → `IsolationWatch`, `Ledger` → `MapLedger`, `Recovery` → `QuorumRecovery`, `Standing` → `VoterStanding` |
| `cluster.feed` | `Step` → `SampledStep` |
| `cluster.lane` | `Backlog` → `BacklogLimit`, `Declarations` → `DeclaredTypes`, `Draft` → `EntryDraft`, `Forerunners` → `OvertakingCheck`, `Intake` → `FrameIntake`, `Majority` → `MajorityContact`, `Newcomers` → `NewSourceWait`, `PartlyLate` → `PartlyLateEvents`, `Posts` → `PostIntake`, `Primary` → `LanePrimary`, `Prompter` → `EarlyEntries`, `Registry` → `SourceRegistry`, `Session` → `EmitterSession`, `Stamps` → `PostStamps`, `Watch` → `SourceWatch` |
| `cluster.log` | `Auditor` → `SegmentRepair`, `Backup` → `LogBackup`, `Primary` → `LogPrimary`, `Remains` → `FencedContents`, `Tail` → `UncommittedTail`, `Unrest` → `FailoverBackoff` |
| `cluster.map` | `Seat` → `VoterSeat` |
| `cluster.node` | `Errands` → `ForwardedRequests`, `Hazard` → `ChangeHazard`, `Peers` → `PeerAddresses`, `RightOfWay` → `CpuPriority`, `Rivalry` → `RivalController` |
| `cluster.shard` | `Donations` → `StateSender`, `Home` → `ShardSite`, `Intake` → `ShardIntake`, `Mishaps` → `RuleCrashes`, `Pace` → `TurnPace`, `Recovery` → `StateRecovery` |
| `cluster.verdicts` | `Run` → `VerdictRun`, `Runs` → `VerdictRuns`, `Sifter` → `VerdictCompactor` |
| `com.example.shop` | `Orders` → `OrderService` |
| `emitter.host` | `Destination` → `ClusterEndpoint`, `EventLoop` → `SenderLoop`, `Helpers` → `HelperThreads`, `Warnings` → `WarningLog` |
| `emitter.sender` | `Party` → `HandleOwner`, `Respite` → `OverflowBackoff`, `Session` → `LaneSession`, `Sleep` → `SuspendWatch` |
| `emitter.spool` | `RingReader` → `SpoolReader`, `Tail` → `TailWord`, `Words` → `AtomicWords` |
| `engine` | `Glimpse` → `StepState` |
| `engine.gaps` | `Herald` → `LateNewsMaker`, `Lull` → `QuietKeys`, `Overhangs` → `LateBounds`, `Sidetracks` → `PastDoubts` |
| `engine.order` | `Backlog` → `DiskBacklog`, `Place` → `TracePlace`, `Tally` → `TypeTally`, `Window` → `SortedWindow` |
| `engine.paths` | `Obstacles` → `SieveObstacles` |
| `engine.races` | `Hearing` → `ReplayJob` |
| `engine.rings` | `StateWaits` → `ExpiryFilter` |
| `engine.rows` | `Cause` → `ChangeCause`, `EventLoop` → `MatchLoop`, `Inspector` → `RowInspector`, `Kin` → `PartialIndex`, `Plan` → `RoutePlan`, `Watchers` → `WatchedRules`, `Whereabouts` → `ColdPositions` |
| `engine.scout` | `Allowance` → `WorkAllowance`, `Expedition` → `ScoutGroup`, `Heads` → `ListHeads`, `History` → `GatheredEvents`, `Lookout` → `RuleScout`, `Prospects` → `FailurePoints`, `Replay` → `BindingReplay`, `Suspects` → `PendingFailures`, `Tap` → `ScoutedRoute`, `Threads` → `EventLists` |
| `engine.sieve` | `Rivalries` → `RacingMembers` |
| `faultcheck` | `Main` → `FaultCheck` |
| `faultcheck.check` | `Bounds` → `WidestBounds`, `Checker` → `HistoryChecker`, `Findings` → `PromiseResults`, `Oracle` → `VerdictOracle`, `Verdict` → `ReceivedVerdict` |
| `faultcheck.history` | `Span` → `TimeSpan`, `Times` → `Timestamps` |
| `faultcheck.load` | `Api` → `ClusterApi`, `Inspector` → `StatusInspector`, `Payments` → `PaymentLoad`, `Poster` → `TickPoster`, `Posts` → `RetriedPosts`, `Recorder` → `HistoryRecorder`, `RuleEdit` → `RuleEditor`, `Run` → `RunContext`, `Source` → `RecordedSource`, `Vanisher` → `VanishingSources`, `Webhook` → `FlakyWebhook`, `Workload` → `RecordedWorkload` |
| `faultcheck.local` | `Harm` → `FaultKind`, `LocalCluster` → `ClusterUnderTest`, `Nemesis` → `FaultInjector`, `Network` → `NetworkNamespaces`, `NodeFaults` → `ProcessFaults`, `Strike` → `ActiveFault` |
| `feeds.clients` | `Duty` → `AgentLock`, `Newcomers` → `NewEmitters`, `Pulse` → `LivenessSocket` |
| `feeds.kafka` | `Progress` → `PartitionProgress`, `RecordFormat` → `TopicFormat`, `Starts` → `StartOffsets` |
| `microbench` | `Traffic` → `TrafficMix` |
| `peer` | `Brokers` → `LocalBrokers` |
| `rules` | `Handover` → `HandoverSteps`, `Lingering` → `LingeringStates`, `Warnings` → `RuleWarnings` |
| `rules.program` | `EventType` → `RoutedType`, `Node` → `ExprNode` |
| `server.api` | `Waits` → `StatusWaits`, `Words` → `AnswerText` |
| `server.delivery` | `Backlog` → `DeliveryBacklog`, `Poster` → `JsonPoster` |
| `server.http` | `Route` → `HttpRoute` |
| `server.net` | `Greetings` → `HandshakeStarts`, `Peers` → `PeerLinks`, `Seats` → `ConnectionSlots`, `Traffic` → `TrafficKind` |
| `server.runtime` | `Workers` → `ActorThreads` |
| `server.security` | `Token` → `AccessToken` |
| `simulator` | `Replay` → `SeedReplay` |
| `simulator.cluster` | `Inbox` → `MessageInbox`, `Port` → `FakePort`, `Subscriber` → `SimulatedSubscriber` |
| `simulator.faults` | `Ambush` → `MessageTrigger` |
| `simulator.invariants` | `Recovery` → `RecoveryCheck` |
| `simulator.load` | `History` → `TenantHistory`, `Poster` → `PostingClient` |
| `simulator.oracle` | `Races` → `RaceOracle`, `Tally` → `OracleTally` |
| `simulator.world` | `World` → `SimulatedWorld` |
| `traces` | `FallingLines` → `NewestFirstLines`, `FieldValues` → `ValueParser`, `Guess` → `GuessedFields`, `Meaning` → `MemberMeaning`, `Pile` → `BatchPile`, `Times` → `TimeParser`, `Workers` → `ParallelTasks` |
| `traces.ruletest` | `Needs` → `NeededFields` |
| `traces.send` | `Player` → `RecordingPlayer` |

| From | To | Moved |
|---|---|---|
| `cluster.lane` | `cluster.entries` | `LaneEntries`, `LaneRecords`, `LaneSource`, `RefusedEvent`, `LaneFrontier` |
| `cluster.node` | `cluster.services` | `DiskBudget`, `Reconnections`, `SourceTables`, `HeapShare`, `NodeServices`, `CpuPriority`, `Programs` |
| `emitter` | `emitter.host` | `Credentials` |
| `engine` | `engine.memory` | `ColdStore`, `HeapColdStore`, `MemoryBudget` |
| `engine` | `engine.rows` | `Engine`, `EarlyStops` |
| `engine.memory` | `engine` | `Pile` |
| `rules` | `rules.ast` | `EventDeclaration`, `RuleText` |
| `rules` | `rules.program` | `RuleWarnings` |
| `rules` | `rules.syntax` | `RuleFile`, `Diagnostic`, `RuleException`, `Spelling`, `TeamNames` |
