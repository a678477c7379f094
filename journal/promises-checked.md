# Promises that testers have checked

Testers, which are models that wrote none of the code, ran real nodes under faults and checked what clients sent and got back. Each result is for the commit named, and
says nothing of later ones. "Held" means that no record broke the promise, mostly in one run. A promise that is not listed was not checked by these runs.
[The key](#the-promises) is at the end. Numbers with N are [bugs](bugs/README.md).

## At f42c316b

### The core (`finds/clocks`)

| Promises | How | Result |
|---|---|---|
| P11, P20, P27 | N3501 | **Broken**. P27's warning came |
| P219, P487 | N3103 | **Broken** |
| P50 | N3105 | **Broken** |
| P101 | `examples_under_faults.py`, seed 7 | **Broken once**, and not repeated (N3690) |
| P267 | `long_absent_node_sets_the_time.py` | Not decided: busy cores |
| P3, P6, P12, P17, P33, P48, P57, P60, P70, P76, P167 (restarts) | Three runs that must equal `check` | Held |
| P4 (empty disks), P127, P132 (an empty folder), P133 (addresses), P262 | Swaps and wipes | Held |
| P11, P28, P40, P47, P106, P222 | Silence, drops, dismissal, retirement and changes of rules | Held, as to false violations only |
| P278, P280, P131 (accepted when needed) | One run each of `vouch --restored`, and of `override` with `give-up` | Held, as to false violations only |
| P25, P38 | One probe, with an event that has no fields | Held: 422 |
| P18, P87 | | Not judged: busy cores |

`examples_under_faults.py` compares the cluster with `check`, so it shares the product's engine. It has met no planted fault. One of its checks was changed after it
failed, and that change has had no review: under gaps, a violation may stand for one earlier true failure of its binding.

### Clients and connectors (`finds/relays`)

| Promises | How | Result |
|---|---|---|
| P11, P18, P77, P79, P102, P304, P346, P351, P400, P403, P404, P420, P424, P429 | N3301 to N3305, one run and one control each | **Broken** |
| P3, P6, P8, P13, P343, P344, P353, P354, P362 | Three runs of all four clients under faults, of about 160,000 events | Held. Each run failed for something else (N3690) |
| P9, P11, P20 | The same | Held, as to false violations only |
| P12, P52, P347 | The same | Not settled |

### The operator's tools (`finds/stores`, `finds/upgrade`)

| Promises | How | Result |
|---|---|---|
| P56, P58, P128, P454, P459, P460, P515 | The scripts of `finds/stores` | **Broken** |
| P233 | Backtests after a rolling upgrade | **Broken** (N3606) |
| P278 | A restore of folders | **Broken once** (N3690) |
| P3, P6, P11, P12, P13, P28, P33, P35, P36, P48, P51, P76, P81, P101, P219, P231, P277, P279, P283, P285, and the refusal in P284 | Three rolling upgrades, four restores of folders, pauses and drains | Held. No fault was shown to fall inside a `finalize` |

## At 6de7f98a

### The core (`finds/core`)

Each scenario ran once, over TLS, with a checker that is not in this repository. "Old" is six scenarios of outages, slowness and random faults. "New" is one of merges
under faults (`new-shrinking`) and one of overload.

| Promises | How | Result |
|---|---|---|
| P11, P15, P20, P267 | N3101 | **Broken** in one run, with no control. Old and New had no false violation |
| P233 | N3102 | **Broken** |
| P219, P487 | N3103; New | **Broken** in one run, with no control; and as known (N2722) |
| P215, P216, P528 | N3104 | **Broken** on a cut-off node |
| P50 | N3105 | **Broken** in one run, with no control. Held in Old and New |
| P33, P267 | `timers-over-outages`, `chaos-5` | **Broken**: needless `clock` gaps, like N1323 |
| P57, P61, P269 | `chaos-5`, `new-chaos-overload` | **Broken**: not caught up in 90 s, like H10 |
| P100, P185, P209 | New | Broken as known (N2812, N2817) |
| P231, P238 | `new-shrinking` | Broken as known (N2601) |
| P3, P6-P9, P12-P14, P42, P44, P48, P49, P51-P53, P60 | Old and New | Held, but P12 across an edit (P209) |
| P21, P56, P70-P72, P74, P76 | Old | Held |
| P4, P28, P30, P45-P47, P101, P120, P121, P126, P134, P140 (never back), P163, P164, P167 (merges too), P168, P177, P207, P221, P222, P256, P271 | New | Held |
| P255 (a failed link), P274 (a stale node) | One probe each | Held |
| P18, P87 | Delays were recorded on shared cores | Not judged |

### Clients and connectors (`finds/feeds`)

P11, P18, P20, P77, P346, P347, P354, P432 and P450 were **broken** by N3201 to N3205, in one run each and with no control.

### A rolling upgrade (`finds/upgrade`)

In one run, these held: P3, P6, P11, P12, P13, P28, P33, P35, P36, P48, P51, P70, P76, P81, P101, P109, P167, P219, P255, P283, P284, P285, P389, P475 and P495.
P231 and P233 were **broken** (N3606).

## The promises

Models that wrote none of the code listed these from the requirements and the manual of 0.2.0. Each is given at full strength, though the manual has caveats for some.

| | Promise |
|---|---|
| P3 | No accepted event is lost through crashes, pauses, restarts, partitions or an outage of every node |
| P4 | An old or empty disk catches up before it counts; torn writes and flipped bits are repaired |
| P6 | Each accepted event is applied exactly once to every slice that it matches |
| P7 | A parent's event reaches every child, also with a hot key, a move or a failover |
| P8 | A slice gets each source's events in emission order |
| P9 | A causal tag orders its effect after the cause, in every language and interface, also before first contact |
| P11 | No violation for a trace that kept the rule. |
| P12 | Each real violation is reported at least once. Only a race or a reported gap may make it a suspect |
| P13 | An ID means one verdict, and a verdict has one ID, from any node after any fault |
| P14 | Each `fail` has its own ID. No step is both a violation and a race's suspect |
| P15 | A deadline is exact, an event at it is in time, and no restart, outage or move resets, shifts or skips it. |
| P17 | A cluster gives the verdicts that `check` gives for the same trace |
| P18 | Alerts arrive within 2 s at p99, at any load that the cluster accepts. Only a failover may delay them |
| P20 | No clock that is wrong, drifts, jumps or stops, on any host or node, makes a false violation or hides a true one. |
| P21 | The same when wall clocks are set while every node is down. |
| P25 | A time or tag over 1 s ahead is refused, is a gap, and harms no other event |
| P27 | A cluster over 1 s from its wall clocks says so. |
| P28 | Slices that dropped events touch report `inconclusive`, and never guess |
| P30 | Every gap is reported for each rule that uses its types |
| P33 | A fault of the cluster, backpressure or a clean close makes no gap, unless a buffer overflows. |
| P35 | A silent source's gap stays open until it returns, is proved dead or is retired |
| P36 | When a gap proves empty or is dismissed, the violations that it held back are reported |
| P38 | A late event is refused, never acknowledged, and is a gap with known keys |
| P40 | A newcomer's late event withdraws the violations that it could have averted. No other violation is withdrawn |
| P42 | A change takes effect at one effective time on every node, by the time that `apply` returns |
| P44 | An unchanged rule keeps its instances and IDs |
| P45 | An edit of messages or limits reaches live instances at once, with no gap |
| P46 | After other edits, live instances finish under the old text, and say so |
| P47 | For a new or changed rule the past is a gap, unless `--fresh`, or the cluster has accepted none of its types |
| P48 | Alerts may be late in a failover, but are never lost. One that was read stays listed for the retention |
| P49 | `alerts` prints each verdict once, and is complete or exits non-zero |
| P50 | A cursor means the same on every node, and gives each verdict once |
| P51 | `alerts --follow` reconnects by itself, and leaves a node that is cut off |
| P52 | A destination gets every later violation at least once, through its faults and ours |
| P53 | It also hears of suspects, mass loss and withdrawals, apart from violations |
| P56 | On three or more nodes, events and alerts go on through any one kill, power loss, pause, cut, failed or one-way link, or slow or full disk, with no operator |
| P57 | The cluster resumes after every node was down, and after a second fault during recovery |
| P58 | A lost node's copies are rebuilt. Nodes join and drain under load |
| P60 | No node stops by itself, except after a failed read, write or sync |
| P61 | Once faults end, every buffered event is answered for, and every source can close |
| P70 | A numbered retry counts once on any node. Only after 110,000 other keys and incarnations may it be refused instead |
| P71 | So does a post with an `Idempotency-Key`. |
| P72 | A 200 took all, a 429 nothing, and a 503 all or nothing |
| P74 | A post's lines are in order, and after any post that was answered before it |
| P76 | A source with its own times stays exact through faults |
| P77 | The agent sends, once, every event whose `emit` returned, though the application, the agent or a node is killed |
| P79 | Each committed Kafka record counts once, through restarts and rebalances. Aborted ones do not count |
| P81 | Restarting nodes one at a time, each after `status` lists no waits, loses nothing and makes no gap |
| P87 | Timers fire on time while shards move, split and merge, and while nodes join and drain |
| P100 | A verdict has its exact time, binding, message and evidence, and an `inconclusive` has its reason |
| P101 | Verdicts depend on the logs alone, not on node, batches, memory, restarts or cuts. Twins agree |
| P102 | After the source wait, silence becomes a gap and rules go on. No client holds them for longer |
| P106 | `sources retire` ends the gap, risks no false violation, and leaves alone a source that is heard |
| P109 | `gaps list` has every open gap, and `status` names every blind rule |
| P120 | A destination that fails or hangs holds up no other. Adding it again keeps its place |
| P121 | `--owner` and `--severity` choose exactly. Shadow rules notify nobody |
| P126 | A search finds every stored match. With `ahead`, each verdict still comes once |
| P127 | When `status` lists no waits, everything has two copies, so the next machine can be replaced |
| P128 | `node drain` returns only when the node holds nothing. It ends, or is refused. `--cancel` undoes it |
| P131 | `override` is refused while it is not needed, and accepted when it is. After healing there is one controller |
| P132 | `node --data` runs as it last did. `--join` is safe to leave in, and on an empty folder takes the old member's place |
| P133 | A second process cannot use a node's folder. A node may change its address, one at a time |
| P134 | The two copies of a shard or of the verdict log never share a machine, where there are two |
| P140 | Cluster time never goes back, and stays within its stated error |
| P163 | A window covers its binding's events from exactly its duration ago up to and including the step's own. Its `if` picks the events |
| P164 | `count`, `sum`, `min` and `max` are exact at any size, and so is `at most N times in any T` for N up to a million |
| P167 | Windows and look-ups keep their contents through restarts, failovers, moves, splits and a small `--memory`. A quiet key gives their memory back |
| P168 | A look-up takes the fields of the latest earlier event with the same `by` keys that is no older than `within`. They can be renamed, be parameters and be chained. A cycle is refused |
| P177 | `per all` is one instance with an empty binding, unless an event has a key called `all`. A gap's own report never has `suspect` |
| P185 | An `f"..."` message has the values from before the line's `set`. A value that depends on a gap is shown as `?` |
| P207 | `apply` and `--dry-run` call each rule `unchanged`, `adjusted`, `changed`, `added` or `removed` as the table says, also for one-line rules, and the rule then behaves so |
| P209 | For a key that is live at a change, what breaks both texts is at least a suspect, and what keeps both is no violation. A lingering old text gives only `edit:` suspects |
| P215 | `rules history` numbers every change, newest first, with whose token made it. `rules list` has each rule's file, instances, work and mutes |
| P216 | `rules show --change N` prints the text as N left it. `rules diff` prints what files would change, what N did, or what has happened since, and changes nothing |
| P219 | A mute keeps from every destination the verdicts whose `time` lies in it, for good, and with `--key` only that key's. They are stored. Earlier ones and withdrawals still go out |
| P221 | `rules suspend` stops only those rules, keeps their files, forgets their instances and reports a `suspended` gap. `status` says why |
| P222 | `rules resume`, or an edited text, starts a suspended rule again. Its past is a gap, so no false violation follows |
| P231 | No events are kept until `retention --keep-events`. Then each accepted event is, on two nodes, until its age, `--max-events-size` or the free space says otherwise. `none` deletes all |
| P233 | Past its opening gap, a backtest of the rules in force gives the stored violations, under other IDs, and allows for the logged gaps |
| P238 | `events RULE KEY=VALUE` prints the slice's events once each, in order, with fields, sources, trace IDs, drops, gaps and stored verdicts. `--limit` keeps the last |
| P255 | After `node can-stop` exits with 0, stopping that node risks nothing and pauses no alerts. It exits with 1, with reasons, while any of its work lacks a ready second copy. `--wait` returns once it can |
| P256 | On SIGTERM or SIGINT a node hands its logs over within 8 s, and is gone in 10 s. Any signal is safe. |
| P262 | Several nodes may change their addresses at once, if each gets a `--join` with the new ones |
| P267 | An outage that nothing measured to within 2 ms is a `clock` gap, and never a false violation. One that uptime or an emitter measured is no gap. |
| P269 | Backpressure starts when checking is 2 to 5 s behind, and `status` says whether the cluster is gaining. It recovers once the load falls. |
| P271 | A shard's new copy applies no event twice, though the copy that it came from restarts |
| P274 | `backup` works on a running cluster at any time. Only its owner can read the file |
| P277 | Folders that are copied while all nodes are stopped, and put back by the eight steps, keep instances and verdicts, and make the time since a gap. That holds with two nodes too |
| P278 | After `vouch --restored`, what the disk lacks is a `vanished` or `forgotten` gap, what sources still hold is accepted, and cursors leap by 10^12 |
| P279 | Readers and destinations are told when verdicts may have been lost with a disk. |
| P280 | `node give-up` starts again the logs and shards that only those nodes held. What is lost is a gap, and all else is kept |
| P283 | From 0.2.0, nodes go to the next release, and back, one at a time under load, with no loss or gap. Both releases behave alike until the level is raised |
| P284 | `upgrade finalize` is refused while a node is down or old. The new level starts at one event time, and earlier events keep their meaning in a replay |
| P285 | A node that does not support the cluster's level exits with 2, and cannot join. While releases that cannot link run together, `status` on the newer says so |
| P304 | A source whose promises stay behind what was judged counts as silent after the source wait. |
| P343 | In an outage, events wait and keep their times. An exit or a kill closes the source with no gap and no `close()` |
| P344 | After a killed agent, the next goes on from the exact place. It is a gap only after the source wait |
| P346 | If the spool folder is deleted, the old source is silent and the emitter goes on as a new one |
| P347 | A suspended host is a gap for that long, also if the agent was down. A wrong or jumping wall clock does nothing |
| P351 | `agent --all-users`, as root, serves every user's spools. A user can touch only the spools of its own ID |
| P353 | With `cluster`, the emitter sends by itself, once and in order. It learns the other nodes, and survives the loss of any |
| P354 | `SLICEWATCH_CLUSTER` does not turn this on. `credentials` reaches a secured cluster |
| P362 | With the agent it keeps every promise of Python and Node on faults and gaps |
| P389 | Rules wait for a bridge's promises, so a fault of the cluster only delays alerts. An answered promise is durable |
| P400 | With `--max-delay D`, a record that arrives within D is never late, also in an open transaction. Alerts wait D beyond the 2 s, and no more. |
| P403 | With `--heartbeats`, rules wait for the producer that is furthest behind, by `TOPIC` or `TOPIC:KEY`. The log names it after 10 s |
| P404 | Rules wait for lag, a missing follower, too few replicas in sync, an open transaction and a missing broker. Lag that moves is no gap. Standing still for the source wait is one, until it is back |
| P420 | Commands of one group share partitions, and take over from a killed one within 6 s with no gap. |
| P424 | A backlog from the cluster's outage is judged in full. One from a long stop is late events, or a mass loss past 1,000. None is dropped silently |
| P429 | Each committed change counts once, though database, connector, broker, command or node is killed. |
| P432 | Snapshot rows are `TABLE.snapshot`, and a gap unless incremental. Truncations are `TABLE.truncate`, and messages `.message` |
| P450 | `slicewatch.close` ends a sender with no gap. Without it the sender is silent until retired |
| P454 | The chart installs as typed on 1.28 or later: nodes, an agent on each host, and reapers. |
| P459 | Growing, shrinking, replacing a volume and upgrading by the table lose nothing |
| P460 | With three or more `node.zones`, each zone has a StatefulSet, and one zone can be lost |
| P475 | A team's destination hears only of its rules, or of all troubles. One with no team hears of all rules |
| P487 | A mute keeps the verdicts whose `time` is in it from every destination, for good. With `--key`, only that key's. They are still stored and listed |
| P495 | `revoke` takes a file or an ID, stops that token alone, and holds on every node. A starting or drained node obeys no revoked token |
| P515 | A change of retention acts within seconds. An outage does not age verdicts. They always get 32 MiB, and `status` warns for an hour if the disk dropped any |
| P528 | Every node answers for the whole cluster. `openapi.json` describes every route truly. Every error is `{"error": …}`, and a 429 or 503 has `Retry-After` |
