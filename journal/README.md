# Journal

Each entry records one design decision: the problem, the options, their figures, and what failed. Entries are history,
so a later one may overrule an earlier, and [classes have been renamed](names-and-layers.md) since some were written.
[The manual](../docs/README.md) describes the product as it is. Bugs have [their own list](bugs/README.md), and so do the
[promises that testers have checked](promises-checked.md), also [through an upgrade](upgrade-checked.md).

## Emitters and other feeds

- [emit-path](emit-path.md): The path of `emit`
- [emitter-protocol](emitter-protocol.md): The emitter's protocol, clock and spools
- [tentative-frames](tentative-frames.md): A frame's arrival as its reading of the clock
- [last-hook](last-hook.md): Closing emitters after the application's shutdown hooks
- [bridges](bridges.md): Keeping rules waiting while a relay of outside events is redeployed
- [http-events](http-events.md): Events over HTTP
- [post-leases](post-leases.md): Leases, a watermark and one gap for posts without times
- [relayed-logs](relayed-logs.md): Kafka, Python and Node: one relay, and no state in it
- [without-an-agent](without-an-agent.md): Python and Node without an agent
- [client-packages](client-packages.md): Installing the clients, and one suite for all four
- [go-emitter](go-emitter.md): The Go emitter
- [kafka-progress](kafka-progress.md): How far a Kafka partition is complete
- [kafka-formats](kafka-formats.md): Avro, Protobuf, repeats, and verdicts to a topic
- [debezium](debezium.md): Debezium's changes, and other wrapped events
- [otlp](otlp.md): Receiving OpenTelemetry's logs and spans
- [unknown-values](unknown-values.md): Values that a feed cannot read
- [nodes-as-sources](nodes-as-sources.md): Nodes as sources of posted types
- [answers-for-log-shippers](answers-for-log-shippers.md): Answers that a log shipper can act on
- [repeats](repeats.md): Telling repeats from new records
- [log-files](log-files.md): Log files, exactly once
- [parts-of-members](parts-of-members.md): Keys inside a text or an array
- [stated-waits](stated-waits.md): What a client's stated wait puts in doubt

## Time and order

- [cluster-time](cluster-time.md): Cluster time and its error
- [tags](tags.md): What a tag carries
- [frontiers](frontiers.md): Frontiers and admission at the lane
- [doubt-and-levels](doubt-and-levels.md): Changing verdicts while twins run two releases
- [ordering](ordering.md): Putting a shard's input in order
- [clock-bounds-after-a-stall](clock-bounds-after-a-stall.md): Clock bounds after a stall
- [prompt-rules](prompt-rules.md): A rule that asks for prompt alerts

## Lanes and logs

- [lanes-in-a-backlog](lanes-in-a-backlog.md): Lanes and the JVM in a backlog
- [log](log.md): The log: two copies, and a controller that only seals
- [direct-writes](direct-writes.md): Logs and checkpoints go past the page cache
- [credit](credit.md): How a lane tells emitters what it can take
- [routing](routing.md): Checking, routing and decoding an event
- [sources](sources.md): Forgetting sources
- [moving-sources](moving-sources.md): Sources that change lane
- [log-as-queue](log-as-queue.md): The log is the only queue
- [one-budget-for-a-disk](one-budget-for-a-disk.md): One budget for a disk
- [one-budget-for-the-heap](one-budget-for-the-heap.md): One budget for the heap
- [ten-minutes-and-many-days](ten-minutes-and-many-days.md): What ten minutes of backlog, and many days, do to the logs

## Rules

- [rule-language](rule-language.md): Growing the language without growing the engine
- [rule-parser](rule-parser.md): A hand-written parser for rules
- [windows](windows.md): Sliding windows, kept beside the rows
- [look-ups](look-ups.md): Giving an event the fields of an earlier one
- [inherited-look-ups](inherited-look-ups.md): A changed rule inherits its look-ups
- [rounding-and-counting](rounding-and-counting.md): Rounding, distinct values and long windows
- [renamed-events](renamed-events.md): Renamed events
- [rule-edits](rule-edits.md): Edits that reach live instances
- [lengthening-timers](lengthening-timers.md): Lengthening a timer in place
- [early-stops](early-stops.md): Stopping a removed rule before its removal
- [backtests](backtests.md): Trying a rule on past traffic
- [past-of-new-rules](past-of-new-rules.md): Which rules have a past
- [fields-as-sent](fields-as-sent.md): Reading one JSON line for several texts

## Trace files

- [trace-reader](trace-reader.md): Checking a file: fast, and in bounded memory
- [saved-files](saved-files.md): Files as people save them

## The engine

- [rows-or-actors](rows-or-actors.md): Rows, not an actor for each slice
- [step-speed](step-speed.md): Making a step cheap
- [timers](timers.md): Timers with no entry for each row
- [group-moves](group-moves.md): A parent's event moves groups, not children
- [cold-rows](cold-rows.md): Cold rows go to disk by the page
- [frozen-index](frozen-index.md): Index entries follow their rows to disk
- [shared-rows](shared-rows.md): Rules that share a row, which the sieve has replaced
- [cliffs](cliffs.md): The cliffs that had small fixes

## The sieve

- [sieve](sieve.md): Taking the steps that cannot bear on a verdict in front of the engine
- [moves](moves.md): Compiling rules into the sieve's steps
- [ring-store](ring-store.md): Where the sieve keeps instances
- [columns](columns.md): Stepping the sieve's keys in columns
- [seam](seam.md): Moving instances between the sieve and the engine
- [sketches](sketches.md): Sketching what lies around a pass, so that wide bounds cost little
- [tile-directory](tile-directory.md): One directory for all tiles, so that a row is written once
- [tiles](tiles.md): Tiles: one file format for cold state, checkpoints and moves

## Gaps and races

- [doubt](doubt.md): The first design of doubt: a side table of possible worlds
- [doubt-replay](doubt-replay.md): Doubt without limits: a replay at failure
- [held-back](held-back.md): Where held-back violations wait
- [mass-loss](mass-loss.md): Summarising mass loss
- [withdrawal](withdrawal.md): Withdrawing a violation
- [stragglers](stragglers.md): Stragglers: wait, give up, or look ahead
- [races](races.md): Judging events whose order the clocks cannot tell
- [busy-parents](busy-parents.md): Bounding the work of races
- [cheap-loss](cheap-loss.md): Making loss cheap
- [one-judge](one-judge.md): One judge of doubt
- [loading-instances](loading-instances.md): Less doubt on an ordinary day
- [times-as-ranges](times-as-ranges.md): Times and durations as ranges
- [untried-races](untried-races.md): Races that need no replay

## Verdicts and alerts

- [verdict-log](verdict-log.md): The verdict log: each ID once, in bounded memory
- [sharing-the-verdict-log](sharing-the-verdict-log.md): Whose verdicts go when the log is full
- [storms](storms.md): Half a million alerts from one close
- [interrupting](interrupting.md): Letting other alerts pass a storm
- [notifications](notifications.md): Delivering notifications
- [console-trends](console-trends.md): Trends in the console
- [alerts-that-end](alerts-that-end.md): Alerts that end
- [open-instances](open-instances.md): Listing instances by state and age
- [order-of-endings](order-of-endings.md): The order of endings

## Shards and placement

- [twins](twins.md): Twins against one copy with replay
- [giving-way](giving-way.md): The redundant twin gives way
- [moving](moving.md): Moving a shard while it runs
- [balancing](balancing.md): Deciding which shards to split, move and merge
- [hot-keys](hot-keys.md): Splitting inside a hot key
- [surges](surges.md): Cutting a hot range from the lanes' samples
- [shares](shares.md): Each rule's share, and suspension
- [zones](zones.md): Surviving the loss of a zone
- [machine-names](machine-names.md): What counts as one machine
- [lane-nodes](lane-nodes.md): Lane nodes: the shape of a large cluster

## Faults and failover

- [consensus](consensus.md): Consensus: Raft in generations
- [split-clusters](split-clusters.md): A lane on the small side of a split
- [payback](payback.md): Moves that pay for themselves, and an even start
- [slow-nodes](slow-nodes.md): Which end of a bad link is at fault
- [reconnecting](reconnecting.md): When 10,000 sources reconnect
- [standby-connections](standby-connections.md): Sources that wait at the backup
- [after-a-kill](after-a-kill.md): Where the seconds went after a kill
- [backlog](backlog.md): Why a backlog goes slowly with 40,000 sources
- [planned-stops](planned-stops.md): Planned stops, and lanes that pile up
- [warm-links](warm-links.md): Links that a failover needs, and voters that only vote

## Operation

- [levels](levels.md): Rolling upgrades
- [cost-of-the-fixes-of-0.3.0](cost-of-the-fixes-of-0.3.0.md): What the fixes of 0.3.0 cost
- [marking-restored-folders](marking-restored-folders.md): Marking restored folders
- [backups](backups.md): Backups, and disks that are gone for good
- [teams](teams.md): Letting several teams share a cluster
- [local-users](local-users.md): Who may use a node that has no credentials
- [running-in-containers](running-in-containers.md): Running in containers
- [pods-that-die](pods-that-die.md): Pods die, and nobody has to act
- [no-work-beside-0.2.0](no-work-beside-0.2.0.md): No work beside a node of 0.2.0

## A node's CPU and memory

- [transport](transport.md): Transport and threads
- [node-cost](node-cost.md): What a node costs outside its shards
- [event-cost](event-cost.md): What an event still costs
- [small-nodes](small-nodes.md): A node that is small, cold or idle
- [heap-bounds](heap-bounds.md): Bounds that did not add up
- [entries-in-pieces](entries-in-pieces.md): An entry that shards and declarations multiply
- [request-memory](request-memory.md): Memory for requests and connections
- [catching-up](catching-up.md): Catching up after a stall
- [catching-up-measured](catching-up-measured.md): Catching up, fourth attempt: before and after
- [one-scheduler](one-scheduler.md): One rule for a shard's CPU
- [rehearsal](rehearsal.md): A node rehearses before it takes work
- [event-path](event-path.md): How far tuning can take the main job
- [a-tenth](a-tenth.md): Keeping up with memory for a tenth
- [tiles-measured](tiles-measured.md): Tiles on real nodes: what the first runs showed
- [first-seconds](first-seconds.md): The first seconds after a stall
- [pausing-twins](pausing-twins.md): Pausing twins, and what else a stall cost
- [catching-up-by-copying](catching-up-by-copying.md): When a twin takes its leader's state, and what it has meanwhile
- [scripts-of-backlogs](scripts-of-backlogs.md): The testers' scripts of backlogs, records and tools, run again
- [ten-minutes-of-backlog](ten-minutes-of-backlog.md): Ten minutes of backlog, on real processes
- [feeding-leaders](feeding-leaders.md): Feeding the leaders in a backlog

## Benchmarks

- [benchmark](benchmark.md): A load generator that can prove a verdict wrong
- [baseline](baseline.md): The commit that later figures are compared with
- [separate-senders](separate-senders.md): A benchmark whose sources are strangers to each other
- [tallyfin-whole](tallyfin-whole.md): The benchmark's full load on four nodes
- [churn](churn.md): What lost hosts and slow sources cost
- [feedback-loops](feedback-loops.md): Loops that only separate machines showed
- [six-machines](six-machines.md): The whole load on six machines
- [six-machines-carry-it](six-machines-carry-it.md): The same after the fixes for catching up, a limit of packets, and 64 machines
- [overload](overload.md): What a cluster does while nothing is checked
- [sixty-four-machines](sixty-four-machines.md): Failover and throughput on 64 machines
- [large-clusters](large-clusters.md): Hundreds of small machines
- [hundreds-of-machines](hundreds-of-machines.md): The main job on 256 and 1,000 machines
- [measuring-tools](measuring-tools.md): One checked load under every measurement
- [where-the-time-goes](where-the-time-goes.md): Where the time goes
- [where-the-time-goes-on-machines](where-the-time-goes-on-machines.md): Where the time goes on many machines
- [shapes-measured](shapes-measured.md): What each shape costs, and what a past adds
- [cost-of-the-fixes-of-0.5.0](cost-of-the-fixes-of-0.5.0.md): What the fixes after 0.4.0 cost

## Tests and the code

- [simulator](simulator.md): The simulator, and whether it has teeth
- [mixed-seeds](mixed-seeds.md): Seeds that draw features against each other
- [checks-restored](checks-restored.md): Checks that had been loosened, and pages that disagreed
- [second-reading](second-reading.md): A second reading of the tests that changed for 0.3.0
- [fault-check](fault-check.md): Judging a cluster from outside
- [behind-changes-nothing](behind-changes-nothing.md): Does being behind change anything but the time?
- [seeds-for-0.5.0](seeds-for-0.5.0.md): New seeds for 0.5.0
- [record-check-for-0.5.0](record-check-for-0.5.0.md): The record check, before 0.5.0
- [strained-seeds](strained-seeds.md): Seeds that meet the product's own limits
- [every-history](every-history.md): One oracle for gaps and races
- [test-drivers](test-drivers.md): Test drivers, saved runs, and a review of changed checks
- [names-and-layers](names-and-layers.md): Names of classes, and layers of packages
- [manual](manual.md): A manual by reader
- [switches](switches.md): Switches that are off by default
- [unsure-verdicts-under-faults](unsure-verdicts-under-faults.md): Are the `unsure` verdicts under faults needed?
- [promises-checked-later](promises-checked-later.md): Promises checked from 725afd6a on
- [promise-numbers](promise-numbers.md): The promises, by number
- [second-reading-0.4.0](second-reading-0.4.0.md): A second reading of the tests that changed for 0.4.0: feeds and edits
- [promises-checked-for-0.4.0](promises-checked-for-0.4.0.md): The promises under faults, before 0.4.0
- [one-harness](one-harness.md): One harness for tests, and a shorter CI
- [layered-manual](layered-manual.md): A manual in three layers
- [steady-ci](steady-ci.md): Sharing out CI's cores
- [shaken-tests](shaken-tests.md): Tests under `shake`, before 0.5.0
- [evidence-for-withdrawals](evidence-for-withdrawals.md): Checking that each withdrawal has evidence
- [scripts-of-testers-run-again](scripts-of-testers-run-again.md): Three testers' scripts, run again
- [second-reading-0.5.0](second-reading-0.5.0.md): A second reading of the tests that changed after 0.4.0
- [leads-after-0.4.0](leads-after-0.4.0.md): What testers saw after 0.4.0, and nobody has traced
