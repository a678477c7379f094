# What testers saw after 0.4.0, and nobody has traced

Six models tested on real processes: three at the start, and three on the fixes of the log agent, of posts and of backlogs. Each found new bugs, and the three who attacked fixes found regressions in the first two.
Their finds have files in [bugs](bugs/README.md). **The fixes of endings, of the other feeds and of tiles (N7600 to N7804), and those of the regressions, have been attacked on no real cluster.** This page has the leads that are left.

| Lead | Seen |
|---|---|
| A node that goes back to 0.4.0 keeps its tiles on disk | Once. It is [N8806](bugs/N8806-going-back-leaves-tiles.md) |
| A lost node's copies are rebuilt on survivors that lack the memory, which could cost a rule its instances. See [the run](ten-minutes-of-backlog.md#what-it-showed) | Once, with no rule suspended |
| Two scenarios of the record check under a backlog, with a kill and with an outage, failed. Lists lacked instances, which fits the first page's `as_of`. The second also had 53 needless `inconclusive` verdicts, mostly `late`. The other seven were not run | Once each, at a load of over 50 |
| `can-stop --wait` rightly said no for 100 s, as the twin lost ground. So its script could not finish. It is traced, as [N8151](bugs/N8151-twins-on-small-nodes-trail-for-good.md) and [N8462](bugs/N8462-alerts-are-late-after-an-allowed-stop.md) | The same |
| Chains of edits and rollbacks had 19 violations that a checker did not expect. It does not model lengthened timers, which all five that were read had | Once. Not a bug, as far as can be told. `ChainsOfEditsTest` holds each violation of such chains to the plain words of its text, and passed 15,000 seeds. In 210 more edits on a real cluster, those that a model read were of timers that had begun under the shorter text |

A seventh model only read the changes from 32fab7040 to 3ad403aa. Its first lead was a false violation, which is [fixed](bugs/N5200-first-day-blames-the-past.md). These are its others, with the lines of 3ad403aa.

## 2. A gap counts as a rule's first event, and ends its past early

It is [fixed](bugs/N8500-a-gap-counts-as-the-first-event.md).

## 5. A full disk keeps a tile from being mended (N7801)

It is fixed, as [N8553](bugs/N8553-a-full-disk-kept-tiles-from-being-tended.md).

## 6. The lighter of two rules may be suspended, by its name (N7802)

It is fixed, as [N8450](bugs/N8450-the-lighter-rule-is-suspended.md).

## Read, with no lead

- Beside 0.4.0: it copies a batch's records without encoding them again, so a sequence survives it. First-event notices and PagerDuty's format 2 wait for level 4.
- The repeater's take-over, and PagerDuty's stored states across a failover.
- Stored values of 200 destinations: alerts, refusals and heard rules together come to about 4.0 of the 4.19 MB allowed.
- Tiles' owners after a restore, and two threads that mend one tile.
- Stale reports suspend no second rule, since they carry the number of their change.

N7700 to N7704 were only skimmed. N7607 to N7611, N7706 and N760 were not read beyond their journal entries.

## Before 0.5.0: what five more testers left

Five more models tested on real processes, on crowded cores. These were their leads.

| Lead | Seen |
|---|---|
| A true violation was withdrawn by a gap that began 0.2 s after it. Its timer had begun with `waited_ms=193`, and an early bound does count as a late one. It is open, as [N8900](bugs/N8900-an-early-bound-counts-as-a-late-one.md) | Once, and traced since |
| Copies with 640 MB were out of memory, checked 0.1 s a second and never caught up. Run again, they never stood still for long, so no rule was due for suspension. It is overload: 80 rules' windows came from disk at each step, on two cores. Some of their memory could not leave, which is [N8458](bugs/N8458-a-rule-is-suspended-for-a-small-part-of-the-memory.md) | Twice, and not run after that fix |
| Under parents with thousands of children, 344 of 3,083 true failures had no verdict. Run again, it was 312 of 3,040, and no bug. Each needed one late `close`, and its child had ended before that arrived. The `close` was a suspect in each rule, under the parent's key, as [late events](../docs/reference/gaps.md#late-events) are. The run that lacked 887 had suspensions, which forget instances and report a gap, and was not traced | Twice |
| In a roll from 0.4.0 under edits of rules with look-ups, half of the failures had no verdict. It is fixed, as [N8956](bugs/N8956-an-edit-during-a-roll-loses-look-ups.md) | Three times |
| A sum that restarts its timer takes up to 200 steps an event. It is fixed, as [N8958](bugs/N8958-an-unknown-total-multiplied-scenarios.md) | A like rule was suspended once |
| A violation at a later step than the true one lacked the reason "perhaps earlier". By reading, that is so wherever a gap's events can only hasten a failure, and the violation is true. The reason was not added: the scout reports such a violation before it knows of the gap, so one ID would have two texts, and each late event would withdraw it. [The manual](../docs/reference/gaps.md#what-is-reported) now says so | Also in 0.4.0 |
| An edit is refused without `--fresh` if a field gets an `as`, or a message newly shows a looked-up field. The first is fixed, and the second is needed: see [N8957](bugs/N8957-a-renamed-look-up-field-needed-fresh.md) | Once each |
| A snapshot inside a crowd would forget `RuleLookups.hasHandedOver`. But none is taken there: `RuleTurns.makeWayForSave` waits for the crowd's end, and parts merge only at a whole instant | By reading |

None of them tried these:

- **Engine and shards:** dismissals that are forgotten after an hour, late `clock` gaps (N8551), withdrawals of expired violations (N8401), verdicts of the scout, twins that fetch tiles, splits inside a hot key with tiles, and damaged tiles.
- **Feeds:** Debezium, patterns through Kafka and OTLP, `kafka-alerts`, adoption across PID namespaces, and a new source's second choice of lane under TLS (N6957).
- **Operations:** an upgrade on full disks or with power cuts, feeds and agents through an upgrade, `override`, `drain --cancel`, `backtest --diff`, and N7305.

## Before 0.5.0: a reading of the fixes

A sixth model read the changes to the main code from e1f756abe to d3154d76c, but for the console, the command line and the test tools. Only the first lead was seen on real processes. No fix that is proposed below has been tried.

### 1. A respelled condition makes the next edit give its rule up (N6956)

This is [fixed](bugs/N8561-a-respelled-condition-breaks-the-hand-over.md).

### 2. Old verdicts may keep tiles off a disk for an hour (N7305)

It is fixed, as [N8721](bugs/N8721-old-verdicts-kept-tiles-off-a-disk.md).

### 3. A client that is always late withdraws old violations with a new type (N8501)

It is fixed, as [N8720](bugs/N8720-a-new-type-reached-back-to-the-first-wait.md).

### 4. Kafka's audit takes an empty answer for a loss (V9)

It is fixed, as [N8722](bugs/N8722-an-empty-fetch-counted-as-a-loss.md).

### 5. Smaller ones

Two were true, and are fixed as [N8801](bugs/N8801-a-restored-lane-gives-up-what-a-silent-copy-has.md) and [N8802](bugs/N8802-a-lost-first-event-ends-a-past.md).

| Lead | Cause | How sure | Fix |
|---|---|---|---|
| A late `clock` gap makes suspects of violations that no time or order could spare (N8551) | | Shown | Fixed, as [N8902](bugs/N8902-wrong-times-that-withdrew-nothing.md) |
| Each post without times copies a map of up to 64 types at its node, and again at its lane (N951). Each keyed post logs one more note (N664) | `LastPosts.and`, and `PostIntake.giverOf` | The copy takes 0.1 to 1.6 µs. The note's cost is not measured | None |

### Held, or read with no lead

- On three nodes, `at most N times in any 2s` gave no false violation, and missed no failure. It had N of 2 and 3, and 1,500 keys near the window's edge from sources with bounds of 0, 20 and 50 ms. That was one run, with 2,309 violations and 1,478 inconclusive verdicts.
- By reading, these wait for level 4: `ReadRules`, `EarlyRepeat`, `Passing`, the census's messages, the notes `FirstEvent` and `Backlog`, format 3 of late news, and stored troubles and ended alerts.
- The gap of a rollback precedes its frontier even when it is pooled with others (N8651).

## Before 0.5.0: what a tester of the feeds left

| Lead | Seen |
|---|---|
| A Kafka record that counted, and that the schema registry can no longer read at a takeover, leaves no ID. A repeat with another schema would count | By reading |
| A compacted topic with aborted transactions gets gaps after a restart, though no committed record has gone. The cleaner leaves the same hole for both | In a soak |
| A run of the log agent with 1,000 pods had one verdict more than its violations, with no gap | Once. It was not kept |

## Before 0.5.0: what the last testers left

Eight models tested on real processes, and each found a new bug. Six finds were regressions from the fixes of that day. None of these leads is traced.

| Lead | Seen |
|---|---|
| A backtest with `--since` lacked some stored violations of a rule with a look-up, long after its start. It had up to 11 true ones that were not stored. That may be doubt on either side (V25) | In several runs |
| `can-stop` passes over a wait that names only the node itself, even if that node is still copying the only kept events (`StopCheck.of`) | By reading. It takes gigabytes |
| In soaks of Kafka with compaction, retention and added partitions, 40 of 139 failures had no verdict. Each had a record in a gap, but so did most of the others, and `sources` counted none as refused | In two runs |
| A first start of `kafka --id-column` on a partition whose records have all expired may end the command, if records have no times | By reading |
| An edited copy of a log's line of the last second may count twice, with `--whole-seconds` (`RepeatedLines.noteFirst`) | By reading |
| Python and Node save a promise before its batch is taken, so an adopted batch may get a needless `clock` gap | By reading |
| On starved cores, a new copy was "fetching its state" for 40 s, and a twin ended a run 88 s behind | Once each |
| With twins on 0.4.0 and this release, 89 keys had a false violation beside a suspect. They are taken for 0.4.0's | In two runs |

None of them tried Kafka and OTLP through an upgrade, patterns through either, Debezium, `vouch`, wrong wall clocks, or large parents in rules that store durations.
