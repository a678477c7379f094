# Bugs

One file for each kind of bug: who found it, how it showed, its cause, its fix, its test, what it cost and what is left. All the testers were models.

L is lost data or a cluster that does not come back, V a wrong verdict, H a crash or hang, and S an answer that misleads. Those were known in release baf7057.
W is a loss or a wrong answer that was known in release 8f41992a.
N was found while those were being fixed, and some of those came from a fix. Most from N2100 on were found in release c0e276ff, and those from N5000 on in 18d8358e or among its fixes. Numbers are names, not ranks.

## How far the fixes of 0.4.0 are proved

| Check | State |
|---|---|
| Another tester tried to break them | Done for feeds, posts, edits, clocks, kept events, delivery and the upgrade, [also under faults](../promises-checked-for-0.4.0.md). That found N5450 to N5457, N5600, N5601 and N5650. No tester has tried the fixes of N5453, N5454, N5456, N5457 or N5600, or Debezium under faults |
| The main job, with a node killed | Every verdict was right in three runs of three at 42ad67bd. It took 2.88 to 3.88 CPU-s a million events, and 18d8358e 3.01 to 3.87, timed alternately. Alerts' p99 was 1.5, 2.2 and 16 s, against 1.9, 3.3 and 41 s |
| New mixed seeds | 939 of 940 passed, in three batches on three commits. The other has N1323's symptom. None draws the new default, in which a rule has a past |
| Changed tests | Read by models that did not write them: [feeds and edits](../second-reading-0.4.0.md), and [the rest](../promises-checked-for-0.4.0.md#the-changed-tests) |

## How far the fixes of 0.3.0 are proved

"Fixed" is the word of whoever wrote the fix. For N2100 and later, this is what stands behind it.

| Check | State |
|---|---|
| A find's own script, on real processes | Passed for most, once each, on crowded cores. All scripts have not been run together on one commit. Not run or could not run: N3101, N2716, N2307, N3703, N3701 and the chart's `helm_chart.py` |
| Its control | Passed for the engine's verdicts, renames, teams, clients, OTLP and Kafka's backlogs, and for most fixes from N3904 on. Not run for the earlier fixes of restores, stores, backtests, mutes or Kafka's formats |
| The suite's test fails without the fix | Shown for the engine's verdicts, N2801, N3041, N3401, and most fixes of clients, clocks and feeds from N3905 on. Where a bug's file does not say so, it is not shown |
| Another tester tried to break it | Done for most groups of fixes, and each tester found new bugs, the last ones too. Three of the last came from a fix: N4161, N4180 and N3904. No tester has tried the fixes of N3904, N4141, N4200, N4121, N4161 to N4163, or N4180 to N4183 |
| The main job | At a615605d, every verdict was right in three runs of three. One earlier run, on a starved machine, dropped events with gaps ([all runs](../cost-of-the-fixes-of-0.3.0.md)) |
| `bench/targets pile-up` | Had not ended after 840 s, in three runs of three (N2901) |
| New seeds | 2,395 of 2,400 [mixed seeds](../mixed-seeds.md) passed. They draw no renames, small retention limits or injected exceptions |
| `faultcheck/run all` | Stopped after 21 of its 45 minutes, at a615605d. Of its eight clusters, 3 had passed and 0 had failed |
| Promises | 389 of 530 have [a result](../promises-checked-later.md), most for one or two clauses, once |
| The upgrade from 0.2.0 | [Live verdicts were exact](../upgrade-checked.md), also when going back and with kills and cuts inside the finalize. `finds/upgrade/rolling_upgrade.py` passed at a615605d |
| Checks that had been loosened | [Most are restored](../checks-restored.md) |

[A second reader](../second-reading.md) judged most of the checks that were changed. Any that it does not name has been
read only by its author.

**Untried leads**

- A drain hands nothing on while its node is briefly down. `can-stop` ignores a twin's lag. `PairSearch` asks for a pair as
  if the node that leaves still counted for its zone.
- 0.2.0 may refuse a backup that has `suspended`. Just after a restart, `events` calls the outage a hole for a while.
- `kafka` once exited on a 401 while its token was replaced. One old record widens its whole batch's error bound. A batch
  that is retried across a failover logs its gap twice (N4020).
- One verdict was delivered although a stored mute covers it. An event 9 ms before a limit was lowered, but stamped after,
  was a violation. One late event of a look-up had no verdict under its binding. Editing an `at most 256 times` rule
  delayed another rule by 7 s.
- Nobody has tried Debezium through an upgrade, renames or drains while both releases run, splits inside a hot key,
  two controllers that both accepted events, or a real OpenTelemetry Collector.

## All bugs

| Bug | State | What went wrong |
|---|---|---|
| [L1](L1-replacing-machines.md) | fixed | replacing machines one at a time destroyed verdicts and shards |
| [L2](L2-parted-maps.md) | fixed | a forgotten node or a wrong override destroyed a healthy cluster |
| [L3](L3-state-of-another-cluster.md) | fixed | another cluster's `state/` took over the cluster that its node joined |
| [L4](L4-override-forgets.md) | fixed | a true override forgot failovers, rules and revocations |
| [L5](L5-edited-message.md) | fixed | editing a rule's message killed both twins |
| [L6](L6-keys-and-names-fill-lanes.md) | fixed | keys, source names and lists of types filled lanes and shards |
| [L7](L7-large-parents.md) | fixed | one event of a parent with 500,000 children killed both twins |
| [L8](L8-heap-under-overload.md) | fixed | overload, or a backlog, exhausted the heap in place of pushing back |
| [L9](L9-busy-receiver.md) | fixed | a receiver that was only busy lost violations for good |
| [L10](L10-unreachable-primary.md) | fixed | a source that could not reach its lane's primary lost all its events |
| [L11](L11-stuck-election.md) | fixed | two live voters of three never elected a leader |
| [L12](L12-forgotten-request.md) | fixed | an emitter waited for ever for an answer |
| [L13](L13-revoked-token-on-a-starting-node.md) | fixed | a starting node obeyed a revoked admin token |
| [L14](L14-one-request-stops-nodes.md) | fixed | one request stopped node after node |
| [L15](L15-stale-subscriber.md) | fixed | a node that woke from a long pause crashed healthy nodes |
| [L16](L16-dropped-verdicts.md) | fixed | stored verdicts were dropped for a briefly full disk, a step of the time, or a missing unit |
| [L17](L17-drain-returns-early.md) | fixed | `node drain` said that a node had left while it held copies |
| [L18](L18-json-for-old-instances.md) | fixed | after a change, JSON that old instances needed was answered for and ignored |
| [L19](L19-python-loses-events.md) | fixed | Python lost events while `emit` returned true |
| [L20](L20-refused-batch-taken-for-accepted.md) | fixed | a restarted agent took a refused batch for accepted |
| [L21](L21-kafka-records-skipped.md) | fixed | Kafka records were skipped with no gap |
| [L22](L22-example-client.md) | fixed | the example HTTP client lost every event after one 422 |
| [L23](L23-vanished-spool.md) | fixed | a killed process's spool vanished during a partition |
| [L24](L24-old-checkpoint-widths.md) | fixed | the upgrade from 0.1.0 misread the checkpoints of some one-line rules |
| [L25](L25-full-disk.md) | fixed | one full or hung disk stopped the whole cluster |
| [L26](L26-crowds-and-large-verdicts.md) | fixed | accepted input killed both twins, again at every restart |
| [L27](L27-restored-founder.md) | fixed | the first node, restored from its founding, became a second cluster |
| [L28](L28-exit-loses-events.md) | fixed | a clean exit of a busy Java service lost events and left sources open |
| [L29](L29-spool-never-adopted.md) | fixed | a killed process's spool was never adopted |
| [L30](L30-emitter-stops-for-good.md) | fixed | a Java emitter stopped for good while `emit` said `BUFFERED` |
| [L31](L31-violations-notify-nobody.md) | fixed | violations notified nobody |
| [L32](L32-nodes-that-cannot-start.md) | fixed | a node, or a whole cluster, could not start again |
| [L33](L33-revoked-tokens-and-strangers.md) | fixed | revoked tokens on a full disk and in a long poll, and a stranger on a dead node's port |
| [V1](V1-kafka-producers-taken-for-one.md) | fixed | two Kafka producers in one partition were taken for one source |
| [V2](V2-steps-that-do-not-commute.md) | fixed | steps were taken to commute that do not |
| [V3](V3-doubt-with-parents.md) | fixed | a rule with parents forgot a doubt too early |
| [V4](V4-races-at-the-edges-of-gaps.md) | fixed | races left out dropped events, late events and the edges of gaps |
| [V5](V5-unsigned-tags.md) | fixed | an unsigned tag passed for a proof about a source that never gave it |
| [V6](V6-stored-times-lose-their-bounds.md) | fixed | a stored time lost its error bound |
| [V7](V7-refused-posts-without-gaps.md) | fixed | a refused post left no gap, or one in the wrong place |
| [V8](V8-slow-posts.md) | fixed | a post without a time was blamed for slow answers, a slow link or the post before it |
| [V9](V9-kafka-promises-too-much.md) | fixed | Kafka partitions promised too much |
| [V10](V10-sources-not-waited-for.md) | fixed | new sources and drops that nobody waited for |
| [V11](V11-withdrawals-that-never-came.md) | fixed | a false violation was never withdrawn |
| [V12](V12-lost-suspension.md) | fixed | cluster time lost a suspension |
| [V13](V13-timers-forget-clock-error.md) | fixed | timers forgot the error of cluster time |
| [V14](V14-rules-that-read-dates.md) | partly fixed | rules that read dates |
| [V15](V15-timely-event-taken-for-future.md) | fixed | a waking node or emitter took a timely event for one from the future |
| [V16](V16-suspension-without-agent.md) | fixed | bounds that missed a stop of the clock |
| [V17](V17-needless-withdrawals.md) | fixed | true violations were withdrawn after a suspension, or a fault of the cluster |
| [V18](V18-a-dropped-event-that-fails.md) | fixed | a failing event that was itself dropped or late was not even a suspect |
| [V19](V19-stale-promise-reopens.md) | fixed | a stale promise reopened a source that had closed |
| [V20](V20-needless-clock-gaps.md) | fixed | needless gaps that never ended |
| [V21](V21-delayed-gap-blinds-every-key.md) | fixed | a node's restart under posts without times blinded rules for every key |
| [V22](V22-doubt-that-never-ends.md) | partly fixed | doubt never ended in a rule that rounds, or whose parent renews a timer |
| [V23](V23-violation-or-suspect-by-chance.md) | partly fixed | whether a step was a violation or a suspect depended on batches, restarts and the scout |
| [V24](V24-types-names-a-removed-event.md) | fixed | a source that named a removed type got 400 for every post |
| [V25](V25-required-violations-were-suspects.md) | partly fixed | violations that the semantics require were only suspects |
| [V26](V26-wrong-exit-statuses.md) | fixed | `check` read part of a gzip file, `alerts --from` skipped verdicts, and `rules test` failed a right test |
| [V27](V27-failover-joins-firing-alert.md) | fixed | after a failover, new violations joined an alert that already fired |
| [V28](V28-held-back-and-restored-vouch.md) | fixed | a held-back violation was forgotten, and a vouch for a restored disk made no gap |
| [V29](V29-posts-during-a-change.md) | fixed | posts during a change of rules were read by the old declarations |
| [V30](V30-past-of-spelt-events.md) | fixed | a new rule had no past if its events were spelt otherwise |
| [V31](V31-dismiss-all-takes-later-gaps.md) | fixed | `gaps dismiss --all` dismissed gaps that opened later |
| [V32](V32-refused-batches.md) | fixed | a refused batch was a gap only at its first event's time |
| [V33](V33-future-line-moves-others.md) | fixed | a line from the future moved its source's next events |
| [V34](V34-live-hosts.md) | fixed | `sources retire --live-hosts` retired sources of live hosts |
| [V35](V35-sources-not-awaited.md) | fixed | nobody waited for a source that backpressure turned away, or for a new type of a source of all types |
| [V36](V36-two-clusters-one-group.md) | fixed | two clusters on one topic each judged half of it |
| [V37](V37-handing-keys-to-a-new-text.md) | fixed | an edit blamed a child, left hosts unwatched, or never reached a busy key |
| [V38](V38-old-past-and-old-keys.md) | fixed | an old text blinded other rules, and a rule with a cycle never got over its past |
| [V39](V39-reboot-withdraws.md) | fixed | a reboot with spools on disk withdrew true violations |
| [V40](V40-gap-kept-after-new-type.md) | fixed | a source that returned kept its gap, and `--types` never narrowed one |
| [V41](V41-flush-says-accepted.md) | fixed | `flush` and `close` said `ACCEPTED` of events that are gaps |
| [V42](V42-upgrade-from-the-first-release.md) | fixed | after the upgrade from 0.1.0, a raised limit hid violations, twins differed, and the old `alerts` crashed |
| [H1](H1-one-link.md) | fixed | one failed link stopped every alert |
| [H2](H2-full-of-doubt.md) | fixed | once doubt had filled the memory, dismissing and removing did nothing |
| [H3](H3-hand-offs-fill-the-memory.md) | fixed | untagged hand-offs filled the memory with no live instance |
| [H4](H4-refused-client-stops-alerts.md) | fixed | one client whose posts were refused stopped all alerts of its types |
| [H5](H5-partition-stands-still.md) | fixed | a Kafka partition that stood still never became a gap |
| [H6](H6-edits-names-and-releases.md) | fixed | edits of rules, many source names, and a release exhausted the heap |
| [H7](H7-races-without-a-bound-on-work.md) | fixed | races had no bound on their work |
| [H8](H8-machines-and-addresses.md) | fixed | a drain to one machine, a reboot and two new addresses each stopped a cluster |
| [H9](H9-full-node.md) | fixed | sources that a full node turned away were blamed as silent, and stayed out |
| [H10](H10-three-times-capacity.md) | partly fixed | at three times capacity nothing is checked for long stretches, and recovery takes over a minute |
| [H11](H11-commands-that-hang.md) | fixed | commands that hung or could not start |
| [H12](H12-lane-without-voters.md) | fixed | with most voters down, a lane stopped accepting after 5 s |
| [H13](H13-agent-backlog.md) | fixed | memory grew with no refusal |
| [H14](H14-instances-on-disk.md) | partly fixed | with instances on disk, cutting out a hot key stopped the cluster, and a parent's event held up other rules |
| [H15](H15-two-voters-left.md) | fixed | after a long pause, one more kill stopped two healthy nodes |
| [H16](H16-large-record-and-odd-204.md) | fixed | one large record ended `kafka`, and a 204 with a length was a failure |
| [H17](H17-hot-key-in-nine-pieces.md) | fixed | cutting a hot key into nine pieces exhausted two heaps |
| [S1](S1-ready-but-not.md) | fixed | `/readyz` and `status` said ready while nothing was accepted or judged |
| [S2](S2-look-up.md) | fixed | Look up said "ended, or never began" of a live key, and showed doubt as certain |
| [S3](S3-twins-differ-for-nothing.md) | fixed | "twins differ" when nothing was wrong |
| [S4](S4-console.md) | fixed | the console showed health, rates and steps that were not so |
| [S5](S5-loosened-oracles.md) | partly fixed | oracles that were loosened after they failed |
| [S6](S6-pages-that-disagreed.md) | fixed | pages contradicted the product, or each other |
| [S7](S7-troubles-and-false-losses.md) | fixed | destinations were told wrong things about troubles and losses |
| [S8](S8-inspect-and-dry-run.md) | fixed | `inspect` hid instances after an edit, `--dry-run` was wrong about the past, and undeclared events were late |
| [S9](S9-speeds-not-met.md) | open | speeds that were aimed for, and are not met |
| [W1](W1-bystanders-of-a-failover.md) | fixed | after a failover, live sources of the heir's other lane were called silent |
| [W2](W2-agent-exits-without-draining.md) | fixed | a clean stop of a pod lost events, and left a silent source |
| [W3](W3-runaway-rule.md) | partly fixed | a runaway rule stalled the lanes, outlived its removal, and pushed out other rules' verdicts |
| [W4](W4-same-file-name.md) | fixed | one team's `main.rules` erased another's rules and instances |
| [W5](W5-edits-fill-the-heap.md) | partly fixed | a dozen edits ran a node out of heap |
| [W6](W6-small-mass-loss-hides-violations.md) | fixed | after 20,000 drops, a quarter of the true violations had no verdict |
| [W7](W7-held-back-fills-memory.md) | fixed | what a gap held back stopped intake, or was forgotten after a day |
| [W9](W9-prompt-retry-is-blamed.md) | fixed | a post without a time that was retried within a second of a power loss was blamed |
| [W10](W10-post-beside-a-cut-off-node.md) | fixed | a client that was cut off together with its node was blamed, with no gap |
| [W11](W11-accepted-post-called-late.md) | fixed | a post that got a 200 was reported as refused |
| [W12](W12-batched-posts-had-no-times.md) | fixed | senders that batch could not give times, and were accused falsely |
| [W13](W13-refused-events-did-not-race.md) | fixed | the events of a refused post were left out of races |
| [W14](W14-retry-without-a-key-counts-twice.md) | fixed | a retry without a key, after a 503, broke `at most once` |
| [W15](W15-own-times-counted-as-exact.md) | fixed | a source's own times counted as exact, so 5 ms of skew was a false violation |
| [W16](W16-redeployed-bridge.md) | fixed | a redeployed bridge had its backlog refused, after false violations |
| [W17](W17-idle-partition-promises.md) | fixed | an idle Kafka partition promised all but the last second |
| [W18](W18-misread-feeds.md) | fixed | a CloudEvent's source was taken for one emitter, and a newest-first file had its ties backwards |
| [W19](W19-clock-behind-holds-rules.md) | fixed | a client whose clock was an hour behind held up every deadline |
| [W20](W20-no-agent.md) | fixed | with no agent, `emit` said true for ever, and a clean trace was a violation |
| [W21](W21-certain-violations-under-a-gap.md) | partly fixed | under a gap, certain violations of "never both" were only suspects |
| [W22](W22-late-failures-reach-nobody.md) | fixed | a late event that broke a rule reached no destination |
| [W23](W23-races-that-meet-other-doubt.md) | fixed | false violations where a race met a drop, an overflow or a stored time |
| [W24](W24-a-time-passed-for-a-proof.md) | fixed | a tag that was only a time passed for a proof |
| [W25](W25-edits-that-need-fresh.md) | fixed | after an edit of a rule with parents, a key broke both texts with no verdict |
| [W26](W26-a-containers-own-uptime.md) | fixed | a container's own uptime erased an outage |
| [W27](W27-clocks-at-the-first-upgrade.md) | fixed | three corners of clocks and upgrades could still give a false violation |
| [W28](W28-grouped-alert-fires-on.md) | fixed | Alertmanager's grouped alert fired on after all its violations were withdrawn |
| [W29](W29-console-states-what-is-not-so.md) | fixed | the console stated what was not so |
| [X14](X14-founded-with-fast-clocks.md) | open | after a founding with fast clocks, a missed date is only a suspect |
| [N1](N1-leaders-clock-jumps-ahead.md) | fixed | a jump of the leader's monotonic clock became cluster time |
| [N2](N2-followers-clock-jumps-ahead.md) | fixed | a jump of a follower's clock put its lane's frontier in the future |
| [N3](N3-the-scouts-evidence.md) | fixed | the scout's violations had other evidence than the engine's |
| [N4](N4-bound-reaches-judged-time.md) | fixed | a newcomer's event whose bound reached judged time withdrew nothing |
| [N5](N5-refused-lines.md) | fixed | a 422 listed only 100 refused lines, and its retry claimed them as accepted |
| [N6](N6-status-omits-a-blind-rule.md) | fixed | with over 200 silent sources in a lane, `status` left out the rules that later ones made blind |
| [N7](N7-new-rule-walks-from-1970.md) | fixed | a new rule's first alerts were late, since it walked from 1970 |
| [N8](N8-failover-restarts-source-wait.md) | fixed | each change of a lane's primary started the source wait again |
| [N10](N10-tag-of-own-times.md) | fixed | the tag of a source with its own times proved the order of its later events |
| [N11](N11-missing-first-post.md) | fixed | a numbered source's missing first post was not caught |
| [N12](N12-drop-forgets-its-tag.md) | fixed | a Python or Node drop forgot its causal tag |
| [N13](N13-kafka-backlog-after-outage.md) | fixed | a Kafka backlog that spanned a broker's restart was not judged in full |
| [N14](N14-send-and-undeclared-rows.md) | fixed | `send` refused a table because of rows whose type no rule declared |
| [N15](N15-relay-stays-with-a-cut-off-node.md) | fixed | the agent never left a node that was cut off from the others |
| [N16](N16-spool-in-own-tmpdir.md) | fixed | a spool in the application's own temporary folder was never adopted |
| [N17](N17-kafka-export-recipe.md) | fixed | the recipe for judging old Kafka records hid violations |
| [N18](N18-cut-off-kafka-command.md) | fixed | a `kafka` command that was cut off from the cluster kept its partitions |
| [N19](N19-trace-overwrites-field.md) | fixed | Python's `trace=` overwrote a field named `trace` |
| [N20](N20-dismissing-a-joined-gap.md) | fixed | dismissing a gap did nothing once a shard had joined it to another |
| [N21](N21-old-vouch.md) | fixed | a true vouch later covered a restored or empty disk |
| [N22](N22-two-nodes-one-id.md) | fixed | two processes ran as one node |
| [N23](N23-stale-apply.md) | fixed | a node that woke from a pause applied an old `rules apply` over later ones |
| [N24](N24-upgrade-changes-a-meaning.md) | fixed | the upgrade from 0.1.0 changes the meaning of `followed by ... never both` in mid-instance |
| [N25](N25-drain-makes-a-gap.md) | fixed | draining a node made a gap for types that are posted without times |
| [N26](N26-dismissal-covers-another-gap.md) | fixed | dismissing a gap also dismissed later drops of other sources |
| [N30](N30-half-sent-post.md) | fixed | one client's half-sent post held up every posted type for 24 s |
| [N31](N31-deflated-post.md) | fixed | a refused post with a deflated body often left no gap |
| [N32](N32-refused-post-after-rename.md) | fixed | after a rename, a refused post was no gap for the old text |
| [N33](N33-missing-post-of-another-type.md) | fixed | the gap of a missing post had only the types of the post that came |
| [N34](N34-future-line-placed-too-late.md) | fixed | a line from the future at the end of a post was placed after its source's next events |
| [N35](N35-old-text-loses-a-sent-field.md) | fixed | an old text did not get a field that was sent |
| [N36](N36-mass-loss-counted-twice.md) | fixed | 600 refused lines were reported as a mass loss of 1,200 |
| [N37](N37-revoked-admin-through-a-cut.md) | fixed | a revoked admin's order was carried out after a cut of a few seconds |
| [N38](N38-receipt-forgets-first-number.md) | fixed | after the upgrade, a post that was never taken was acknowledged as a repeat |
| [N39](N39-closed-connection-is-a-gap.md) | fixed | a connection that closed within a post's head was a gap of every type |
| [N40](N40-failed-link-on-two-machines.md) | fixed | on two machines, one failed link still stopped every alert |
| [N41](N41-uncommitted-tip.md) | fixed | after a true override, the old leader never rejoined |
| [N42](N42-suspended-voters.md) | fixed | voters that woke after a true override made the live side stand down |
| [N43](N43-restored-shard.md) | fixed | after `vouch --restored`, a shard with both twins on those two nodes never ran |
| [N44](N44-large-posts.md) | fixed | a few valid posts of 4 MB killed nodes of 512m |
| [N45](N45-replaced-machine-returns.md) | fixed | a replaced machine took its ID back during a pause of its successor |
| [N50](N50-two-copies-at-exit.md) | fixed | each further copy of the emitter in a JVM added 5 s to its exit |
| [N51](N51-connect-waits.md) | fixed | `connect()` took 15 s when the cluster was down and a port was open |
| [N52](N52-exit-hook.md) | fixed | the last hook slowed `deleteOnExit`, and a hook that halts leaves its source open |
| [N54](N54-poison-piles-up.md) | fixed | a webhook that fails on some verdicts gets the others minutes late |
| [N55](N55-bridge-tags-run-away.md) | fixed | a bridge that tagged every event ran ahead of its own times |
| [N56](N56-bridge-stray-stalls.md) | fixed | a bridge's second source stalled rules |
| [N57](N57-watched-events-called-late.md) | fixed | accepted events of a watched Python source were also reported as late |
| [N60](N60-handover-drops-a-watched-key.md) | fixed | after an edit, a live key was watched by neither text |
| [N61](N61-late-event-judged-by-the-present.md) | fixed | a late event was tried against the present state |
| [N62](N62-a-race-with-a-dropped-events-deadline.md) | fixed | a false violation where an event raced with a deadline that a dropped event had started |
| [N63](N63-twins-differ-after-an-upgrade.md) | fixed | after an upgrade, twins differ about events that were dropped just before it |
| [N64](N64-a-review-taken-for-a-deadline.md) | fixed | the fix of V25 lasted only a minute |
| [N65](N65-accepted-first-post-blinds-all-keys.md) | fixed | a newcomer's fully accepted first post put every key in doubt |
| [N70](N70-replaced-agent-keeps-old-host.md) | fixed | a Python source kept its first agent's host, so `--live-hosts` retired it |
| [N71](N71-bad-disk-gets-its-vote-back.md) | fixed | with one hung disk of three, a pause of another node stopped the controller |
| [N72](N72-first-post-called-late.md) | fixed | a rule's first post without a time got 200, and was also reported as refused |
| [N80](N80-failover-after-a-pause.md) | fixed | a failover took 10 s if the next leader had just been paused |
| [N81](N81-calls-before-the-lapse-is-committed.md) | fixed | a leader that was still listening made the overriding side stand down |
| [N90](N90-bridge-overflow-before-contact.md) | fixed | a bridge's overflow before its first contact left a gap that was too short |
| [N91](N91-rule-that-throws.md) | fixed | a rule that threw stopped both twins and every other rule |
| [N92](N92-fault-check-ignored-a-bound.md) | fixed | the fault check demanded a violation within an error bound of the end of a rule's past |
| [N100](N100-dismissal-covers-the-next-fault.md) | fixed | dismissing a `delayed` gap also dismissed the next fault |
| [N101](N101-paused-node-dismisses-later-gaps.md) | fixed | a node that was paused inside `gaps dismiss --all` dismissed later gaps |
| [N102](N102-handover-loses-a-state.md) | fixed | after an edit, keys that broke both texts got no verdict, with no sliding window |
| [N104](N104-few-keys-blind-every-key.md) | fixed | one restart put every key in doubt with fewer than 16,384 keys |
| [N105](N105-leaders-drift-proved-too-slowly.md) | fixed | a leader's drifting clock still shortened timers |
| [N110](N110-withdrawn-alerts-after-failover.md) | fixed | after a failover, a withdrawal did not resolve its alert in Alertmanager |
| [N111](N111-agent-stuck-on-413.md) | fixed | the agent sent a batch that got 413 again for ever |
| [N112](N112-newcomer-late-in-its-own-lane.md) | fixed | when a node paused, new Python sources were late though their agent ran |
| [N113](N113-event-name-not-utf8.md) | fixed | an event's name in Windows-1252 was passed over |
| [N114](N114-node-emits-into-deleted-spool.md) | fixed | after its spool was deleted, Node's `emit` returned true and nothing arrived |
| [N115](N115-kafka-record-with-a-mark.md) | fixed | a Kafka record that started with a byte-order mark was a gap |
| [N116](N116-webhook-crawls-after-an-outage.md) | fixed | after 20 s of 503, a healthy webhook waited minutes for its violations |
| [N117](N117-ended-trouble-fires-on.md) | fixed | a trouble that ended during a change of leader went on firing in Alertmanager |
| [N120](N120-old-machine-at-the-same-address.md) | fixed | a replaced machine that kept its own name ran as the same node, beside its successor |
| [N121](N121-two-sides-one-new-id.md) | fixed | when two controllers met, the nodes that had joined each side exited |
| [N122](N122-two-controllers-runbook.md) | fixed | the runbook "Two controllers" left two controllers |
| [N123](N123-returning-voter-undoes-a-restore.md) | fixed | a voter that returned after `vouch --restored` undid what the cluster had accepted since |
| [N130](N130-proofs-through-readers.md) | partly fixed | a tag proved nothing through an event that only reads |
| [N131](N131-interrupted-rule-meets-its-own-times.md) | fixed | an interrupted rule judged a failure by times that were stored later |
| [N132](N132-time-stored-under-a-timer.md) | fixed | a deadline had the bound of its timer, and not of the time that it counts from |
| [N135](N135-a-bound-elsewhere-withdraws.md) | fixed | a large bound anywhere in a shard withdrew true violations |
| [N136](N136-a-readers-clock-blinds-a-rule.md) | fixed | one suspension of a source whose events only read blinded a rule for good |
| [N137](N137-bounds-at-a-gaps-edge.md) | partly fixed | error bounds let gaps spare steps that they could not have touched |
| [N140](N140-failure-again-after-an-edit.md) | fixed | after an edit, a failure that was reported is a violation once more |
| [N145](N145-newcomer-forgotten-in-an-outage.md) | fixed | the agent stopped waiting for a new emitter during an outage |
| [N146](N146-events-counted-in-bytes.md) | fixed | `sources` counted a Python or Node source's bytes as its events |
| [N147](N147-stop-taken-for-a-rate.md) | fixed | a new leader took its own suspension for a slow clock |
| [N155](N155-newer-folder-restarts-for-ever.md) | fixed | a folder of a newer release was called a bug, and its node restarted for ever |
| [N156](N156-partly-late-reader-fails.md) | fixed | a newcomer's event that only reads failed, though its bound reached back before the step that it failed on |
| [N157](N157-clock-gaps-that-no-fault-explains.md) | fixed | `clock` gaps that the simulator's oracle could not explain |
| [N158](N158-seeds-that-were-not-traced.md) | partly fixed | simulator seeds that fail in ways that had not been traced |
| [N160](N160-upgraded-agent-parts-a-family.md) | fixed | upgrading the agent made a running server's forked children late |
| [N161](N161-upgraded-agent-doubles-events.md) | fixed | upgrading the agent applied events twice |
| [N162](N162-courier-makes-its-own-429s.md) | fixed | after a short outage, a webhook that takes one call a second did not recover |
| [N163](N163-gone-sources-fill-the-budget.md) | fixed | sources of instances that had ended made a healthy cluster refuse events |
| [N164](N164-long-source-names.md) | fixed | long source names exhausted the heap |
| [N165](N165-slow-join-turns-posts-away.md) | fixed | a node that needs over 3 s to join turns posts away, and their retries are blamed |
| [N170](N170-short-keys-corrupt-memory.md) | fixed | keys of under 6 bytes corrupted native memory, and killed both twins' nodes |
| [N171](N171-edit-shifts-a-keys-rounds.md) | fixed | after an edit a key's rounds are out of step, and what breaks both texts gets no verdict |
| [N172](N172-timeout-twice-after-an-edit.md) | fixed | after an edit, one timeout was two violations |
| [N173](N173-late-opening-event-names-no-binding.md) | fixed | a late event that began an instance gave its binding no verdict |
| [N174](N174-upgrade-repeats-violations-as-suspects.md) | fixed | the upgrade from 0.1.0 reports the last violations again as suspects |
| [N175](N175-late-event-of-a-child-names-nobody.md) | fixed | in a rule with two keys, a late event that broke it in an ended child gave no verdict with any key |
| [N176](N176-timeout-with-a-bound-is-not-withdrawn.md) | fixed | a false timeout was never withdrawn if its trigger's bound was over 50 ms |
| [N180](N180-restored-verdict-log-reuses-cursors.md) | fixed | after `vouch --restored`, readers of the verdict log silently skipped later violations |
| [N181](N181-old-machine-keeps-successor-out.md) | fixed | after an outage, a replaced machine that booted first kept its successor out |
| [N182](N182-restored-vouch-withdraws-true-violations.md) | fixed | `vouch --restored` withdrew true violations from since the snapshot |
| [N183](N183-returning-node-spreads-doubt.md) | fixed | a node that returned soon after `vouch --restored` turned later violations into suspects |
| [N184](N184-snapshot-from-before-a-failover.md) | fixed | `vouch --restored` reported success, but mended nothing if the snapshot was from before a log's last failover |
| [N190](N190-frozen-broker-stops-alerts.md) | fixed | one frozen Kafka broker stops a topic's alerts, even if it holds none of the topic |
| [N191](N191-lowered-min-insync.md) | fixed | after `min.insync.replicas` was lowered, a partition stopped its rules while a broker was down |
| [N200](N200-late-event-hangs-a-shard.md) | fixed | one late event hung both twins for good |
| [N201](N201-late-event-that-lacks-a-key.md) | fixed | a late event that lacked a key, and only failed, got no verdict with its key |
| [N202](N202-silent-deadline-is-not-withdrawn.md) | fixed | a violation stood though a late event raced with a deadline that did not itself fail |
| [N203](N203-timeout-twice-with-no-outcome.md) | fixed | after an edit, one timeout was two violations if no outcome had ever been accepted |
| [N204](N204-late-events-own-bound.md) | fixed | a late event's own error bound was forgotten, so a later violation was false |
| [N205](N205-held-back-timeout-is-released.md) | fixed | a returning source released a timeout that its late event may have met |
| [N206](N206-missing-post-withdraws-too-much.md) | fixed | one missing post withdrew every true violation since its source's last event |
| [N207](N207-sources-fill-a-table-that-settles.md) | fixed | sources that had gone still made a healthy cluster refuse events, if they came fast enough |
| [N208](N208-short-suspension-withdraws.md) | fixed | a short suspension of a Java emitter's host withdrew true violations |
| [N210](N210-set-aside-violations-starve.md) | fixed | after one short outage, a webhook that limits its calls never got that outage's violations |
| [N211](N211-ended-sources-never-close.md) | fixed | an agent that was far from the cluster did not close ended jobs' sources |
| [N212](N212-newcomer-of-another-type-is-late.md) | partly fixed | a node's pause still made new Python sources late, if their parent declared other types |
| [N213](N213-bad-record-at-the-wrong-time.md) | fixed | a bad Kafka record's gap was put at its Kafka timestamp |
| [N220](N220-troubles-of-a-voter-that-was-cut-off.md) | fixed | after a voter's partition healed, its troubles went on firing in Alertmanager |
| [N221](N221-drained-node-obeys-a-revoked-token.md) | fixed | a node that was drained while it was down obeyed a revoked token |
| [N222](N222-drained-node-delays-retries.md) | fixed | a drained node that still ran made its clients wait, and their retries were blamed |
| [N223](N223-restored-vouch-refuses-buffered-events.md) | fixed | after `vouch --restored`, all that sources had buffered during the wait was refused as late |
| [N224](N224-cut-off-node-keeps-posts.md) | fixed | a node that had long been cut off kept each post for 8 s, and the retries were blamed |
| [N225](N225-two-restored-disks-reuse-cursors.md) | fixed | a log whose two disks were both vouched for with `--restored` used its offsets again |
| [N226](N226-cancelled-drain-waits-for-ever.md) | fixed | `node drain` waited for ever once its drain was cancelled |
| [N227](N227-no-wait-for-twins-on-one-machine.md) | fixed | `status` listed no waits while both twins of a shard were on one machine |
| [N228](N228-old-machine-locks-out-a-new-disk.md) | fixed | a replaced machine that kept restarting locked its successor out, once that had a new disk |
| [N230](N230-overflow-in-a-race.md) | fixed | a failure that raced with an overflow was a violation |
| [N231](N231-shifted-time-stored.md) | fixed | a line that only an error in the time allowed stored a time that was off by twice as much |
| [N238](N238-twins-differ-after-a-partly-late-event.md) | fixed | twins' doubt differed after an event that was late for a part of its bound |
| [N250](N250-newcomer-late-after-a-guess.md) | fixed | a newcomer's events are refused as late after a guess of the time |
| [N260](N260-first-post-late-on-a-busy-cluster.md) | fixed | on a busy cluster, a rule's very first post was called late |
| [N270](N270-restarted-node-delays-retries.md) | fixed | a node that restarted while it was cut off still made clients wait |
| [N271](N271-second-call-to-the-same-node.md) | fixed | a relay's second call went to the same paused node, under another name |
| [N272](N272-second-calls-swamp-an-agent.md) | fixed | second calls swamped an agent that had many sources |
| [N280](N280-two-late-events-withdraw-a-true-violation.md) | fixed | a key's second late event withdrew a true violation that neither could avert |
| [N281](N281-late-news-in-the-same-stretch.md) | fixed | late news that came within a second did not withdraw a failure with a large bound |
| [N282](N282-stand-in-that-does-not-race.md) | fixed | a failure stood in for a step that it could not race with |
| [N283](N283-exact-late-event.md) | fixed | a late event with an exact time allowed nothing for the other steps' bounds |
| [N284](N284-recent-ends-fill-the-memory.md) | fixed | a record of recent ends filled the memory of a healthy cluster |
| [N285](N285-late-event-stamped-in-anothers-gap.md) | fixed | a late event in another source's gap withdrew nothing, though its bound reached outside |
| [N286](N286-a-loosened-rule-goes-on-suspecting.md) | fixed | after a window was shortened, the old text made suspects of a healthy key for ever |
| [N287](N287-edit-of-a-busy-rule-threw.md) | fixed | an edit of a busy rule threw in every shard, and its live instances were forgotten |
| [N290](N290-restored-vouch-still-withdraws.md) | fixed | `vouch --restored` still withdrew true violations, if numbered HTTP clients or Kafka went on sending |
| [N291](N291-fast-hand-offs-run-ahead.md) | fixed | fast tagged hand-offs lost their proofs, and ran up to 1 s ahead |
| [N292](N292-pause-gives-new-emitters-a-clock-gap.md) | fixed | after a pause of most nodes, a new emitter had a `clock` gap |
| [N300](N300-silent-host-after-an-edit.md) | fixed | after an edit to `beat every T`, a host that had just fallen silent got no verdict |
| [N301](N301-kept-races-on-disk-crash-a-shard.md) | fixed | with a million kept races on disk, a shard threw and reloaded |
| [N302](N302-kept-races-exhaust-the-heap.md) | fixed | bindings that races left in doubt exhausted the heap on their way to disk |
| [N310](N310-newcomers-gap-after-a-failover.md) | fixed | after a failover, a newcomer's gap left out its first events |
| [N311](N311-failure-races-with-a-sum-that-overflows.md) | fixed | a failure that raced with an overflowing sum was a violation |
| [N312](N312-copy-takes-an-older-state.md) | fixed | both copies of a shard fell behind the trimmed lanes |
| [N314](N314-own-times-late-after-a-silence.md) | fixed | a failover forgot that a silent source had returned |
| [N315](N315-timer-stores-a-bad-time.md) | fixed | a time that a timer stored forgot the error of the event that started it |
| [N321](N321-new-leader-forgets-a-short-stop.md) | fixed | a new leader forgot that its clock had stopped for 15 ms |
| [N330](N330-refused-event-out-of-its-sources-order.md) | fixed | a refused event lost its place in its source's order |
| [N331](N331-refused-retry-is-not-delayed.md) | fixed | a post that a fault delayed, and that was then refused, was blamed for the delay |
| [N333](N333-keyless-refusal-is-misplaced.md) | fixed | the gap of a refused post without readable keys lay at the wrong time |
| [N335](N335-backpressure-warns-one-lane.md) | fixed | a 429 made only its own lane wait for retries |
| [N336](N336-post-at-a-delayed-gaps-end-is-late.md) | fixed | an accepted post in the last second of a `delayed` gap was called late |
| [N337](N337-wrong-post-under-backpressure-is-silence.md) | fixed | under backpressure, a source whose post had a wrong line was called silent |
| [N338](N338-future-line-withdraws.md) | fixed | a line from the future withdrew true violations from before its source's promise |
| [N340](N340-long-delay-is-called-silent.md) | fixed | a healthy source that lagged by more than the source wait was called silent |
| [N341](N341-second-refusal-leaves-no-gap.md) | fixed | a numbered client's second refused post left no gap |
| [N342](N342-kafka-restart-forgets-lost-leader.md) | fixed | a `kafka` command that started after a leader was lost did not wait for its producers |
| [N344](N344-kafka-start-stuck-on-a-frozen-broker.md) | fixed | a `kafka` command that started just after a broker froze could relay nothing |
| [N345](N345-paused-emit-late-under-a-new-agent.md) | fixed | an event whose `emit` was paused is late if the agent restarts before it is sent |
| [N350](N350-restore-of-two-nodes.md) | fixed | restoring a backup of two nodes left no gap, and gave false violations |
| [N351](N351-webhook-left-with-no-troubles.md) | fixed | after a voter's cut healed, a webhook was left with an empty list while a trouble lasted |
| [N352](N352-restore-repeats-violations-as-suspects.md) | fixed | a restore reported stored violations again, as suspects |
| [N353](N353-look-up-shows-no-time.md) | fixed | Look up said "judged up to [object HTMLTimeElement] UTC" |
| [N354](N354-upgrade-forgets-a-childs-until.md) | fixed | after the upgrade from 0.1.0, a child whose ban had been lifted gave violations |
| [N355](N355-agent-sends-judged-events-again.md) | fixed | after a restore, the agent sent old lines under new times |
| [N356](N356-drained-stand-in-leaves-troubles.md) | fixed | a voter that was drained while it was cut off left its troubles firing |
| [N360](N360-scout-and-a-retried-post.md) | fixed | the scout took a retried post at its stamp, unless all of its rule's types were overdue |
| [N370](N370-newcomer-dated-before-an-outage.md) | fixed | a newcomer's events were put before an outage that they followed |
| [N371](N371-stop-on-a-slow-network-taken-for-a-rate.md) | fixed | a short stop on a slow network was taken for a rate |
| [N372](N372-queued-probes-end-a-trial.md) | fixed | probes that had waited out a leader's pause made it guess the time |
| [N390](N390-gap-before-another-orders-failure.md) | fixed | a gap that could avert another order's failure did not hold a violation back |
| [N391](N391-held-violation-waits-for-a-later-gap.md) | fixed | one twin released a violation that the other went on holding back |
| [N392](N392-childs-stored-time-bears-on-its-parent.md) | fixed | a child's badly timed event made a violation a suspect in one twin only |
| [N393](N393-order-of-a-parents-and-a-childs-timer.md) | fixed | twins' doubt differed by whether a parent's or its child's timer fired first |
| [N394](N394-first-event-of-a-new-text-near-a-gap.md) | fixed | a new text's first event did not allow for a gap that starts within its bound, in one twin |
| [N400](N400-bad-verdict-keeps-a-webhook-down.md) | fixed | a verdict that crashed its webhook kept all others from it |
| [N410](N410-a-test-jvm-crashed-once.md) | open | the JVM that ran the simulator's seeds once crashed |
| [N411](N411-starting-node-resets-a-client.md) | fixed | a node that was starting could reset a client's connection |
| [N413](N413-out-of-memory-after-a-dismissal.md) | fixed | a shard that was full of doubt at times stayed so after a dismissal |
| [N414](N414-client-cut-off-with-a-minority.md) | fixed | posts without times from a client that was cut off from the cluster, or from one node, were blamed |
| [N415](N415-one-id-with-two-totals.md) | fixed | one violation was reported with two totals |
| [N416](N416-slow-links-and-posts-without-times.md) | fixed | two scenarios of the check of promises fail, for causes that were not traced |
| [N420](N420-mended-post-leaves-a-gap.md) | fixed | a post with a key that was refused twice, and mended at once, left a gap |
| [N421](N421-timeless-line-blinds-every-key.md) | fixed | one line that lacked its own time put every key in doubt |
| [N422](N422-replaying-source-holds-rules.md) | fixed | a source in a crash loop held its rules for ever |
| [N440](N440-agents-newcomer-dated-before-an-outage.md) | fixed | Python and Node events were still put before an outage that they followed |
| [N490](N490-time-comes-back-10-ms-behind.md) | fixed | cluster time once came back 10 ms behind after an outage |
| [N520](N520-scout-and-a-second-lost-host.md) | fixed | the scout reports a violation that the engine calls a suspect, under a silent gap |
| [N600](N600-a-review-fired-a-hidden-timer.md) | fixed | a case's review fired a hidden timer that an event could have overtaken |
| [N620](N620-check-misplaces-a-suspended-drop.md) | fixed | the simulator's check misplaces an event that a suspended source lost |
| [N640](N640-repeating-timer-after-an-edit.md) | fixed | after an edit, a timer that fails again and again is reported only once more |
| [N660](N660-restarting-bridge-holds-rules.md) | fixed | a bridge that kept restarting held its rules for ever, with no gap |
| [N661](N661-refused-times-lose-their-error.md) | fixed | the times in a post with wrong parameters lost their error |
| [N662](N662-delay-of-an-undeclared-type.md) | fixed | a delay that was stated before its type was declared was forgotten |
| [N663](N663-successor-passes-an-unsent-spool.md) | fixed | a bridge's successor promised past the unsent spool of its predecessor |
| [N664](N664-answers-tags-that-prove-nothing.md) | fixed | the tags in two kinds of answer proved nothing |
| [N665](N665-gap-reaches-back-twice-the-delay.md) | fixed | a failover's gap reached back twice `max_delay_ms`, and withdrew true violations |
| [N666](N666-busy-port-hides-silence.md) | fixed | on a node with many HTTPS clients, a dead source held its rules for six times the source wait |
| [N667](N667-bridge-repeats-an-event.md) | fixed | a bridge that relayed the same event at each start held its rules for ever |
| [N680](N680-children-without-an-agent.md) | fixed | with `cluster`, a child process lost its events, and the loss was no gap |
| [N681](N681-edit-leaves-a-storm-running.md) | fixed | `apply` said that a changed rule's instances are forgotten, while its storm went on |
| [N682](N682-agent-stopped-while-it-starts.md) | fixed | an agent that got SIGTERM while it started sent nothing |
| [N683](N683-late-end-puts-off-a-timeout.md) | fixed | a late B withdraws a timeout that it had only put off |
| [N684](N684-cut-off-node-restarts.md) | fixed | a node without a lease that restarts while it is cut off forgets the posts that it turned away |
| [N685](N685-report-after-a-dismissal.md) | fixed | after a dismissal, a returning node's report of posts that it had turned away withdrew nothing |
| [N700](N700-restart-forgotten-while-rules-wait.md) | fixed | the restart of a lease's holder made no gap if rules then stood still |
| [N701](N701-every-stored-time-was-noted.md) | fixed | a rule with `since` kept an entry for every key that had ended |
| [N702](N702-stored-error-by-the-stretch.md) | fixed | an exact event's verdict depended on where a stretch ended |
| [N740](N740-merged-gaps-in-two-orders.md) | fixed | two copies listed a suspect's gaps in different orders |
| [N741](N741-unanswered-reads-delay-withdrawals.md) | fixed | unanswered reads of the verdict log delayed withdrawals |
| [N742](N742-check-misplaces-refused-events.md) | fixed | the simulator's check misplaced refused events |
| [N743](N743-clock-gap-after-a-guess.md) | fixed | after a guess of the time that is far behind, a clock gap withdraws true violations |
| [N744](N744-late-event-cancels-an-earlier-violation.md) | fixed | a late event cancels a held-back violation that was a second before it |
| [N745](N745-a-stale-clock-refuses-a-tag.md) | fixed | a suspended source refuses a good tag, and its later drops are placed too early |
| [N760](N760-replaced-versions-fill-the-heap.md) | fixed | edits still ran a node out of heap while replaced versions could not retire |
| [N790](N790-a-slow-reading-of-the-uptime.md) | fixed | a slow reading of the uptime made a restart a needless gap |
| [N791](N791-a-stop-during-a-reading.md) | fixed | a short stop during a reading of the clock gave false violations |
| [N800](N800-backpressure-inherited-as-silence.md) | fixed | a restarted bridge inherited backpressure as silence |
| [N810](N810-an-excused-seed-skips-its-checks.md) | fixed | a seed that was excused from one invariant was checked for no later one |
| [N811](N811-violation-and-suspect-at-a-gaps-end.md) | fixed | a step at the very end of a `clock` gap is both a violation and a suspect |
| [N825](N825-replaced-text-drops-held-back.md) | fixed | after a long outage, a replaced text stopped and dropped the violations that it held back |
| [N835](N835-time-set-with-a-wide-error.md) | fixed | after an outage the cluster's time had an error of 5 s, and a healthy source got a `clock` gap |
| [N855](N855-expired-mark-makes-a-mark.md) | fixed | an expired mark made a new one in some twins only |
| [N856](N856-drop-that-must-overflow.md) | fixed | a dropped event that would have started an instance only by overflowing does not name its key |
| [N900](N900-no-gap-for-a-newcomer-after-a-guess.md) | fixed | the oracle found no gap for a newcomer's dropped event, after a guess of the time |
| [N951](N951-an-idle-nodes-failure-withdraws.md) | partly fixed | the failure or restart of a node that has had no post withdraws true violations |
| [N1020](N1020-a-push-of-3-ms-is-not-told.md) | fixed | a jump of 3 ms in the leader's every clock could go unreported |
| [N1021](N1021-stated-error-on-a-slow-link.md) | fixed | on a slow link, an emitter stated an error of 4 ms while its events had bounds of hundreds |
| [N1022](N1022-a-vote-with-a-negative-trip.md) | fixed | one voter's jump of 30 s gave the cluster's time an error of 15 s |
| [N1040](N1040-a-stalled-reading-counts-as-a-retry.md) | fixed | a reading that the same stall had held up counted as a retry |
| [N1060](N1060-alert-missing-after-a-kill.md) | open | one alert never came, in a run of the whole load with a node killed |
| [N1080](N1080-many-parents-stop-a-rule.md) | fixed | with events of over 64 parents in one pass, a rule could stay at its cut for ever |
| [N1081](N1081-slow-commits-stop-the-frontier.md) | fixed | with commits over a second apart, a lane's frontier could stand still |
| [N1082](N1082-clock-gap-after-nodes-jump.md) | fixed | a source with a good clock gets a `clock` gap when nodes' clocks jump |
| [N1160](N1160-late-event-lost-its-wide-bound.md) | fixed | a refused event lost its wide bound |
| [N1200](N1200-stopped-text-is-not-withdrawn.md) | fixed | a replaced text's false violation was not withdrawn |
| [N1202](N1202-backtest-misses-sampling.md) | fixed | a backtest missed a sampled feed's gap |
| [N1203](N1203-held-request-is-late.md) | fixed | a numbered sender's first request can be late by the receiver's own delay |
| [N1204](N1204-full-node-forgets-a-new-source.md) | partly fixed | a source that started while its node was full was not waited for |
| [N1205](N1205-newcomer-behind-standby-handshakes.md) | fixed | a new source waited behind standby connections, and its events were late |
| [N1206](N1206-answer-without-a-count.md) | fixed | during a failover, a post's first answer was a 422 with no `accepted` |
| [N1230](N1230-a-drop-between-two-guesses.md) | fixed | the oracle looks for a drop's gap at the wrong time, after a guess of the time |
| [N1240](N1240-harmless-race-inside-a-harmless-gap.md) | fixed | a race that changes nothing, inside a gap that changes nothing, makes a suspect |
| [N1241](N1241-unready-posts-dated-by-the-wall-clock.md) | fixed | a wall clock that was set moved the gap for posts that an unready node had turned away |
| [N1242](N1242-old-disk-and-a-set-wall-clock.md) | fixed | an old disk made the cluster guess the time, after the wall clocks had been set |
| [N1243](N1243-proof-through-an-exact-event.md) | fixed | a tag's proof did not pass through an exact event of the same instant |
| [N1244](N1244-wide-bounds-before-a-long-outage.md) | open | events from just before a long outage get bounds of over 100 ms |
| [N1320](N1320-another-rules-number-in-a-text-variable.md) | fixed | one copy called a step a violation and another a suspect, by what other rules had computed |
| [N1321](N1321-split-onto-a-node-without-a-partner.md) | fixed | the controller threw when a split chose a node that can pair with no other |
| [N1322](N1322-oracle-demands-of-a-frozen-window.md) | fixed | the oracle demanded violations of an instance that a window's sum had frozen |
| [N1323](N1323-guess-without-a-loss-of-power.md) | fixed | the cluster guesses the time though some clocks ran on |
| [N1324](N1324-reader-overtakes-its-own-sources-parent.md) | fixed | a window's reader seemed to race with a parent's event of its own source |
| [N1325](N1325-oracle-and-a-miss-by-a-stopped-clock.md) | fixed | the oracle refused the report of a miss that a stopped clock had dated |
| [N1326](N1326-oracle-and-a-zone-that-returns.md) | fixed | the simulator demanded two zones in the moment in which a second one returned |
| [N1327](N1327-late-event-withdraws-an-earlier-violation.md) | fixed | a late event withdrew a violation of its key from up to 3 s before it |
| [N1328](N1328-a-childs-replay-doubts-more-than-its-parents.md) | fixed | one twin calls a step a violation and the other a suspect, after a parent's race with dropped events |
| [N1329](N1329-replaced-origin-with-an-unknown-key.md) | fixed | an origin with an unknown key left later matches open, though a sure one had replaced it |
| [N1330](N1330-partly-late-event-races-only-in-a-replay.md) | fixed | a partly late event races with an earlier step only in a copy that replays |
| [N1360](N1360-upgrade-makes-a-poster-late.md) | fixed | the upgrade made a poster's first events partly late |
| [N1361](N1361-doubt-takes-no-turns.md) | fixed | work on bindings in doubt is not cut into turns |
| [N1470](N1470-virtual-hook-is-late.md) | fixed | a shutdown hook on a virtual thread caused a false violation |
| [N1471](N1471-inspect-shows-the-old-deadline.md) | fixed | `inspect` showed the old deadline after a timer was lengthened |
| [N1472](N1472-takeover-never-ends.md) | fixed | `kafka` never finished taking over partitions with full windows of IDs |
| [N1500](N1500-demo-ends-with-an-error.md) | fixed | the demo ended with an error message |
| [N1520](N1520-leader-that-loses-packets.md) | open | alerts are late while the controller's leader loses packets |
| [N1521](N1521-every-node-reports-to-each-lane.md) | fixed | under posts without times, every node reports to each lane that takes them |
| [N1522](N1522-a-parents-set-steps-each-child.md) | partly fixed | a parent's `set` costs a step for each child |
| [N1523](N1523-doubt-from-look-ups.md) | partly fixed | doubt from a look-up is wider than it need be |
| [N1570](N1570-sources-start-on-too-little-cpu.md) | fixed | thousands of sources that start together on half a core do not all connect |
| [N1590](N1590-waiting-shards-are-cut.md) | fixed | shards that only waited were cut, and the hot one was cut late |
| [N1591](N1591-leader-changes-every-second.md) | fixed | a large cluster's leader changed every second |
| [N1592](N1592-lanes-return-to-a-slow-node.md) | fixed | lanes kept returning to a slow node |
| [N2101](N2101-kafka-backlog-counts-as-silence.md) | fixed | a Kafka backlog that took over 30 s to read was refused as late |
| [N2103](N2103-kafka-records-promise-too-much.md) | fixed | records and heartbeats promised more than they proved |
| [N2104](N2104-default-group-by-name.md) | fixed | naming the default group counted records twice |
| [N2105](N2105-debeziums-recipe.md) | fixed | Debezium by the manual gave wrong verdicts |
| [N2107](N2107-protobufs-imports.md) | fixed | Protobuf's usual imports read as empty |
| [N2108](N2108-times-at-face-value.md) | fixed | whole seconds and local times were taken at face value |
| [N2109](N2109-repeats-and-keys.md) | fixed | distinct records were dropped as repeats, and repeats counted twice |
| [N2110](N2110-schema-registry.md) | fixed | the schema registry gave wrong schemas, or stopped a partition for ever |
| [N2111](N2111-kafka-alerts.md) | fixed | `kafka-alerts` stopped behind one verdict, and missed others without a word |
| [N2113](N2113-kafka-promises-stand-still.md) | fixed | healthy Kafka partitions promised nothing |
| [N2115](N2115-check-reads-changes-otherwise.md) | fixed | `check --debezium` gave violations that a cluster does not |
| [N2116](N2116-the-check-of-formats-failed.md) | fixed | the check of Kafka's formats failed three times with no cause found |
| [N2201](N2201-one-post-stops-the-cluster.md) | fixed | one accepted post ran nodes out of heap, and again at each restart |
| [N2203](N2203-short-disk-deletes-verdicts.md) | fixed | a short fault deleted most verdicts, for a disk that held none of them |
| [N2204](N2204-flood-of-several-rules.md) | fixed | a flood of several rules deleted a quiet rule's verdicts |
| [N2205](N2205-log-files-use-up-open-files.md) | fixed | log files used up a node's open files, and it stopped |
| [N2207](N2207-lost-bundle-blocks-readers.md) | fixed | after `give-up`, a lost bundle blocked every list of verdicts |
| [N2208](N2208-slow-disk.md) | partly fixed | logs keep returning to a slow disk |
| [N2301](N2301-bridges-lifts-and-promises.md) | fixed | a bridge was held to promises that it never made, and its events were moved with narrow bounds |
| [N2302](N2302-successor-before-predecessor.md) | fixed | a bridge's successor was sorted before its predecessor, and took over types that it lacked |
| [N2304](N2304-emitters-losses-without-a-gap.md) | fixed | some of an emitter's losses had no gap, or too short a one, and a flush did not tell |
| [N2307](N2307-any-type-bridge-dropped-new-types.md) | fixed | `mayRelayAnyType()` relayed no type that was not declared |
| [N2308](N2308-agent-follows-links.md) | fixed | an agent that ran as root followed users' symbolic links |
| [N2309](N2309-clients-misdated-events.md) | fixed | clients' events were misdated, with narrow bounds |
| [N2312](N2312-clients-in-ordinary-settings.md) | fixed | the Python, Node and Go clients lost events or stopped in ordinary settings |
| [N2402](N2402-otlp-discards-overtaken-records.md) | fixed | `otlp` answered 200 for records that it discarded |
| [N2403](N2403-dismissed-sampling.md) | fixed | dismissing the `sampled` gap by its ID gave false violations for ten minutes |
| [N2406](N2406-otlp-repeats.md) | fixed | OTLP's repeats counted twice, and new records passed for repeats |
| [N2407](N2407-first-batch-across-rule-change.md) | fixed | a new or changed rule had no past for a sender's first batch |
| [N2408](N2408-otlp-receiver-delays.md) | fixed | the OTLP receiver's own delays made records and alerts late |
| [N2410](N2410-posts-without-times-during-fault.md) | fixed | posts without times were blamed for a fault of a node without a lease |
| [N2411](N2411-field-spelt-like-a-reserved-member.md) | fixed | a field that JSON spells `source`, `after` or `lost` also had its reserved meaning |
| [N2412](N2412-announced-delay-in-failover.md) | fixed | a delay that was announced during a failover was lost |
| [N2413](N2413-damaged-tables.md) | fixed | `check` misread three kinds of table without a word |
| [N2415](N2415-refused-posts-and-planned-restarts.md) | fixed | a wrong field was called late, a mended post stayed a gap, and a planned restart made one |
| [N2501](N2501-restored-folders-make-no-gap.md) | fixed | folders that were put back by the manual gave false violations, and no gap |
| [N2502](N2502-kafka-after-a-restore.md) | fixed | after a restore, a running `kafka` never relayed again |
| [N2503](N2503-emitters-on-lanes-that-a-restore-lost.md) | fixed | after a restore, emitters on newer lanes were never heard |
| [N2504](N2504-reapplied-rule-has-no-past.md) | fixed | a rule that was applied again after a restore had no past |
| [N2505](N2505-chart-stops-or-replaces-nodes.md) | fixed | the chart founded a second cluster, and stopped a second node |
| [N2506](N2506-emitter-misses-a-new-cluster.md) | fixed | an emitter did not notice a restored cluster, and a later failover withdrew every violation |
| [N2507](N2507-readers-exit-after-a-restore.md) | fixed | `alerts --follow` and `kafka-alerts` exited after a restore |
| [N2508](N2508-can-stop-counts-no-voters.md) | fixed | `can-stop` said yes for one of only two voters |
| [N2509](N2509-uneven-zones.md) | fixed | with uneven zones, one fault stopped the cluster |
| [N2510](N2510-list-hides-lost-verdicts.md) | fixed | `alerts` exited with 0 after the verdict log was lost |
| [N2511](N2511-sidecars-rebooted-host.md) | fixed | the reaper never retires a sidecar's sources after a short reboot of their host |
| [N2514](N2514-backup-setting-stops-nodes.md) | fixed | a mistyped backup stopped nodes, and a backup lost suspensions |
| [N2516](N2516-source-wait-and-drain-through-tunnel.md) | fixed | `--source-wait` cannot be raised, and a drain through a tunnel fails |
| [N2601](N2601-kept-events-are-lost.md) | fixed | restarts, drains and a lower age deleted kept events |
| [N2606](N2606-late-origin-withdraws-too-much.md) | fixed | a late event of a look-up withdrew violations from before it, or beyond its reach |
| [N2701](N2701-one-rule-stops-all-checking.md) | fixed | one accepted rule stopped all checking for minutes |
| [N2702](N2702-old-change-recompiled.md) | partly fixed | an old change was compiled from a misprint, and every node stopped |
| [N2703](N2703-renamed-event.md) | fixed | renaming an event as the manual says lost its events, or ended the wait for them |
| [N2704](N2704-one-team-harms-another.md) | fixed | one team could make another's rule fail, or undo an operator's suspension |
| [N2706](N2706-kept-out-source.md) | fixed | a source that its token kept out for one type gave false violations for its others |
| [N2707](N2707-edit-of-a-suspended-rule.md) | fixed | an edit of a suspended rule was misreported, and with --fresh failed falsely |
| [N2708](N2708-backlog-across-32-changes.md) | fixed | a backlog from before 32 changes was acknowledged and thrown away |
| [N2709](N2709-dry-run-kills-nodes.md) | fixed | a dry run of 28 KB ran nodes out of heap |
| [N2710](N2710-unsafe-edit-slips-past.md) | fixed | an unsafe edit slipped past the check for instances |
| [N2711](N2711-one-team-blinds-another.md) | fixed | one team's file got another's posts refused |
| [N2712](N2712-backtests-read-events-otherwise.md) | fixed | backtests took events that were not kept for absent, and kept ones for dropped |
| [N2713](N2713-backtests-lack-the-clusters-doubts.md) | fixed | backtests gave violations that the cluster only suspected, or had withdrawn |
| [N2718](N2718-events-prints-the-wrong-slice.md) | fixed | `events` printed another slice, and both it and backtests claimed time that they had not covered |
| [N2719](N2719-paused-node-obeys-revoked-token.md) | fixed | a paused or cut-off node obeyed a revoked token |
| [N2720](N2720-history-forgets-early.md) | fixed | with many teams, history forgot far below its limits |
| [N2722](N2722-mutes-leak.md) | fixed | muted verdicts were sent, and kept a withdrawn alert firing |
| [N2724](N2724-requests-at-once-break-quotas.md) | fixed | requests at once lost a quota, passed one, or left files without a team |
| [N2725](N2725-instances-quota-misses-windows.md) | fixed | the `instances` quota does not see windows |
| [N2727](N2727-long-group-interval-in-alertmanager.md) | fixed | a violation that joins an Alertmanager group may page nobody |
| [N2801](N2801-windows-fill-the-heap.md) | fixed | rules with windows or look-ups ran nodes out of heap, and again at each restart |
| [N2803](N2803-look-up-rules-ignore-keyless-gaps.md) | fixed | a rule with a look-up never heard of an event that lacked a key |
| [N2804](N2804-races-weighed-with-the-first-limits.md) | fixed | after an adjustment, races were weighed with the first text's limits |
| [N2805](N2805-other-orders-tried-with-stamped-windows.md) | fixed | other orders of a race were tried with the stamped order's windows |
| [N2806](N2806-forms-take-two-bindings-in-the-wrong-order.md) | fixed | one-line rules took an event's two bindings in the wrong order |
| [N2808](N2808-window-misses-a-race-with-a-judged-event.md) | fixed | a window missed a race with an event that had been judged |
| [N2809](N2809-doubt-ends-during-a-gap.md) | fixed | doubt about a match or a window ran out during a gap that could have renewed it |
| [N2810](N2810-window-doubt-reset-before-a-deadline.md) | fixed | a window's doubt was reset before a deadline in doubt was judged |
| [N2811](N2811-check-since-zero.md) | fixed | `check --since 0` reported its gap, and ignored it |
| [N2812](N2812-edit-forgets-a-full-window.md) | fixed | an edit forgot a full window, so a burst across it had no verdict |
| [N2813](N2813-late-window-event-is-no-suspect.md) | fixed | a late event that only enters a window, or is looked up, was never a suspect |
| [N2814](N2814-window-doubt-survives-dismissal.md) | fixed | the doubt of a window or a match could not be dismissed, and `inspect` did not show it |
| [N2816](N2816-window-ignores-new-key.md) | fixed | a window ignored `new key` |
| [N2817](N2817-wrong-values-in-alerts.md) | fixed | alerts stated values that were not known |
| [N2818](N2818-check-with-drop-and-long-timer.md) | fixed | one drop costs `check` a second for each day of a timer |
| [N2901](N2901-small-nodes-that-fall-behind.md) | fixed | small nodes that fell behind ran out of heap, and `pile-up` does not finish |
| [N2911](N2911-another-match-overflows.md) | fixed | a violation of an instance that the true match had stopped by an overflow |
| [N2912](N2912-suspect-with-another-failures-message.md) | fixed | a look-up's suspect had the message of another failure |
| [N2921](N2921-suspended-rule-seems-judged.md) | fixed | `inspect` and the console call a suspended rule judged |
| [N2922](N2922-mutes-do-not-show.md) | fixed | the console shows no mute |
| [N2923](N2923-invalid-post-is-called-late.md) | fixed | an invalid post is called late |
| [N2924](N2924-trends-count-withdrawn-violations.md) | fixed | trends count withdrawn violations |
| [N2925](N2925-trends-miss-peak.md) | fixed | trends miss a peak of events |
| [N2926](N2926-false-wait-for-source.md) | fixed | the console says that every rule waits for a source |
| [N2927](N2927-example-hides-amount.md) | fixed | the example's alert lacks the amount that was held |
| [N2928](N2928-axis-without-dates.md) | fixed | the axis of a day's trends has no dates |
| [N2929](N2929-overprinted-text-on-phones.md) | fixed | a label overprints its value at phone width |
| [N2930](N2930-lost-focus.md) | fixed | submitting a look-up drops the focus |
| [N2943](N2943-exception-outside-a-rule.md) | fixed | an exception outside a rule's steps stopped both twins' nodes |
| [N2944](N2944-abandonment-spreads.md) | fixed | a rule that one twin had given up stayed so, and spread to new copies |
| [N2945](N2945-digests-omit-windows.md) | fixed | twins do not compare their windows, look-ups or races |
| [N2946](N2946-checkpoints-are-not-read-back.md) | fixed | a checkpoint replaced the last one without having been read |
| [N2948](N2948-queued-verdicts-in-no-checkpoint.md) | fixed | verdicts that waited in the engine could be lost |
| [N2952](N2952-dismissals-pile-up.md) | fixed | every dismissal stayed in every copy's heap and checkpoint |
| [N2970](N2970-killed-workers-lose-unsent-events.md) | fixed | without an agent, workers that a pool kills lose their unsent events |
| [N2972](N2972-team-posts-to-any-address.md) | fixed | a team could have nodes post to their own machines |
| [N3040](N3040-dropped-sum-stamped-later.md) | fixed | a failure was a violation though a dropped sum may have come first |
| [N3041](N3041-interrupted-rule-forgets-later-racers.md) | fixed | an interrupted rule forgot the later events whose matches were open |
| [N3101](N3101-stale-witness-sets-the-time.md) | fixed | a node that had been down for long set the time after an outage |
| [N3104](N3104-cut-off-node-gives-old-rules.md) | fixed | a paused or cut-off node gave old rules as the present ones |
| [N3105](N3105-expired-verdict-stored-again.md) | partly fixed | a replay stores an expired verdict again |
| [N3301](N3301-batch-jobs-are-lost.md) | fixed | Kafka's records were refused as late while their producer was busy |
| [N3305](N3305-old-times-hold-rules.md) | fixed | old times in a topic held rules up without end |
| [N3401](N3401-race-blamed-on-a-harmless-gap.md) | fixed | a race's suspect named a gap that made no difference |
| [N3402](N3402-examples-test-fails-at-weekends.md) | fixed | a test of the examples failed on Saturdays and Sundays |
| [N3403](N3403-a-tags-number-is-given-twice.md) | fixed | a Java tag's number can come to stand for another source's tag |
| [N3404](N3404-racing-sums-at-the-least-total.md) | fixed | a certain failure is only a suspect where racing sums bring a total to its least value |
| [N3501](N3501-date-in-a-variable.md) | fixed | a date in a variable was judged though the clocks were off |
| [N3605](N3605-drain-after-stalled-disk.md) | fixed | a node whose disk had stalled could not be drained |
| [N3606](N3606-backtest-after-upgrade.md) | fixed | a backtest after a rolling upgrade gives violations that the model lacks |
| [N3690](N3690-unconfirmed-sightings.md) | partly fixed | sightings that were not repeated |
| [N3701](N3701-mutes-run-nodes-out-of-heap.md) | fixed | mutes ran voters out of heap, and again at a restart |
| [N3703](N3703-otlp-record-from-future.md) | fixed | one OTLP record from the future hid its sender's later holes |
| [N3801](N3801-bridges-of-any-type.md) | fixed | a bridge of any type loses alerts when killed, and drops events whose shape changes |
| [N3901](N3901-jvm-slips-past-the-last-hook.md) | partly fixed | the JVM could halt before emitters had sent their last events |
| [N3902](N3902-two-tests-failed-on-crowded-cores.md) | fixed | two tests counted on a quick machine |
| [N3904](N3904-slow-upload-blinds-another-team.md) | fixed | one slow upload puts another team's rules in doubt |
| [N3905](N3905-killed-worker-that-is-a-zombie.md) | fixed | a killed worker that nobody waits for keeps its unsent events |
| [N3930](N3930-renamed-optional-field.md) | fixed | a renamed optional field read as absent, and gave false violations |
| [N3931](N3931-slow-unmute-lengthens-a-mute.md) | fixed | a slow `unmute` could lengthen a mute that had ended |
| [N3940](N3940-window-sum-overflows-in-one-order.md) | partly fixed | a window's sum overflows in one order, and a certain failure is only a suspect |
| [N3961](N3961-releases-could-not-read-each-others-probes.md) | fixed | a node of 0.2.0 never started while a node of 0.3.0 led |
| [N3962](N3962-restore-forgets-what-senders-rely-on.md) | fixed | `restore` forgets what running senders rely on |
| [N3963](N3963-twins-differ-after-finalize.md) | fixed | twins differ after all nodes are killed inside `upgrade finalize` |
| [N3971](N3971-send-omits-debeziums-gap.md) | fixed | `send --debezium` leaves out the gap of a snapshot |
| [N3972](N3972-wall-step-blames-otlp-records.md) | fixed | A step of the wall clocks blames relayed records |
| [N3973](N3973-suspended-receiver-cuts-a-gap-short.md) | fixed | A suspended receiver cuts the gap of missing numbers short |
| [N3974](N3974-second-receiver-discards-its-types.md) | fixed | A second numbered receiver answers 200 and discards its types |
| [N3975](N3975-next-agent-forgets-a-suspension.md) | fixed | The next agent forgets a suspension |
| [N3976](N3976-timeout-inside-emit-is-no-gap.md) | fixed | A `TimeoutError` inside Python's `emit` is a drop with no gap |
| [N3977](N3977-bound-of-one-second-is-a-gap.md) | fixed | Every change of MariaDB is a `clock` gap |
| [N3978](N3978-kafka-refused-once-blinds-rules.md) | fixed | One refused start of `kafka` leaves a gap open |
| [N3979](N3979-kafka-alerts-refuses-a-read-token.md) | fixed | `kafka-alerts` refuses `read.credentials` |
| [N3980](N3980-limited-tokens-hold-a-dead-spool.md) | fixed | Emitters lock a dead spool that their tokens may not send |
| [N3981](N3981-wrapped-float-passes-for-a-key.md) | fixed | A float passes for a key in wrapped JSON |
| [N3991](N3991-dismissed-mass-loss-reports-suspects.md) | fixed | dismissing the mass loss of a source that was cut off reports its suspects as violations |
| [N3992](N3992-joined-gaps-stop-a-withdrawal.md) | fixed | after 33 gaps, a late event no longer withdraws a false violation |
| [N3993](N3993-dismissing-a-race-forgets-a-drop.md) | fixed | dismissing a race's `unsure` gap also ends the doubt from drops that nobody dismissed |
| [N4020](N4020-retried-batch-repeats-its-gap.md) | fixed | A retried batch repeats its gap |
| [N4060](N4060-rename-requires-an-added-field.md) | fixed | renaming an event made its added fields required |
| [N4080](N4080-count-after-a-delayed-gap.md) | fixed | after a `delayed` gap, a count gives only suspects, even for a key that breaks it afterwards |
| [N4081](N4081-post-to-a-node-that-was-long-cut-off.md) | fixed | a post without a time is blamed if it reached only a node that was long cut off, and that node is then lost |
| [N4082](N4082-new-node-withdraws-all-the-past.md) | fixed | a new node that reboots before it is ready withdraws every violation on posted types |
| [N4083](N4083-feed-went-on-past-a-cut-entry.md) | fixed | below level 2, a feed with almost no memory skipped the rest of an entry |
| [N4084](N4084-suspension-alert-names-no-cluster.md) | fixed | the Prometheus alert for a suspended rule did not say which cluster had it |
| [N4085](N4085-look-up-just-before-a-gap.md) | fixed | a look-up at the edge of a gap stays a suspect though the gap held nothing |
| [N4086](N4086-twins-name-joined-drops-differently.md) | fixed | twins can give a suspect's joined drops different IDs |
| [N4100](N4100-reused-name-misleads-an-old-text.md) | fixed | a rename that frees a name for another spelling gives the old text false violations |
| [N4101](N4101-third-team-loses-its-field.md) | fixed | a field that one team lacks costs other teams the fields that were sent |
| [N4102](N4102-optional-field-looks-absent.md) | fixed | an optional field that was sent reads as absent |
| [N4103](N4103-unread-field-refuses-a-backlog.md) | fixed | a backlog is refused for a field that no rule read at its time |
| [N4104](N4104-new-case-refuses-anothers-records.md) | fixed | a new case of a record gets the posts for another team's rule refused |
| [N4105](N4105-rule-in-doubt-stops-all-checking.md) | fixed | failures of one large rule in doubt hold up all other rules |
| [N4106](N4106-resumed-rule-calls-its-gap-judged.md) | fixed | `inspect` calls the time of a suspension judged, once the rule is resumed |
| [N4107](N4107-console-calls-a-sent-withdrawal-muted.md) | fixed | the console says that a mute kept back a withdrawal which was sent |
| [N4120](N4120-lone-secured-node-names-no-others.md) | fixed | a secured node that is cut off names no other nodes |
| [N4121](N4121-trace-that-starts-with-null.md) | fixed | `check` refuses a trace whose first line is `null` |
| [N4122](N4122-mistyped-gap-is-dismissed.md) | fixed | dismissing a mistyped gap exits with 0 while a rule waits for a stated delay |
| [N4123](N4123-replaced-node-exits-with-3.md) | fixed | a replaced node exits with 3 while its successor runs |
| [N4124](N4124-suspension-forgets-held-violations.md) | fixed | a suspension forgot the violations that a gap held back |
| [N4125](N4125-scenarios-failed-on-starved-cores.md) | partly fixed | four fault scenarios failed on starved cores |
| [N4141](N4141-large-post-before-finalize.md) | fixed | a large post before `upgrade finalize` stops checking, and `status` does not say why |
| [N4160](N4160-unread-field-becomes-required.md) | fixed | a second case makes an unread field required |
| [N4161](N4161-moved-start-ignores-a-bound.md) | fixed | an event just before a `clock` gap was ignored, though its bound reached into the gap |
| [N4162](N4162-old-text-keeps-a-dead-spelling.md) | fixed | an old text keeps a spelling that senders have left |
| [N4163](N4163-resumed-rule-without-keys.md) | fixed | a resumed rule without keys calls its gap judged |
| [N4164](N4164-dismissal-releases-a-lookups-suspect.md) | fixed | dismissing a late match reports a look-up's suspect as a violation |
| [N4165](N4165-drain-beside-a-slow-disk.md) | fixed | a drain does not end if a node that stays has a slow disk |
| [N4180](N4180-whole-second-hides-later-failures.md) | fixed | One precise change on a whole second hides later failures |
| [N4181](N4181-shared-topic-hides-a-transaction.md) | fixed | A second connector in a topic hides a transaction |
| [N4182](N4182-files-take-whole-seconds-for-exact.md) | fixed | A file's changes in whole seconds are taken for exact |
| [N4183](N4183-dead-emitters-last-batch.md) | fixed | a dead emitter's last batch made its adopter discard the rest |
| [N4184](N4184-one-wrong-clock-founds-the-time.md) | fixed | one wrong wall clock founded the cluster's time |
| [N4200](N4200-a-pause-between-two-clocks-shifts-cluster-time.md) | fixed | a pause between the readings of two clocks shifted cluster time |
| [N4201](N4201-a-filter-kept-two-verdicts.md) | fixed | the console's filter once kept a verdict too many |
| [N6050](N6050-restore-repeats-a-violation-as-a-suspect.md) | fixed | after a restore, a step that is a violation comes again as a suspect |
| [N6051](N6051-untimed-replay-counts-twice.md) | fixed | records with no time count twice if they are replayed from beyond the window |
| [N6052](N6052-gateway-adds-an-attribute.md) | fixed | a log counts twice if two routes add different attributes to it |
| [N6053](N6053-old-publication-hides-a-partitioned-table.md) | fixed | with a publication from before, changes of a partitioned table are ignored |
| [N6054](N6054-zero-date-reads-as-the-default.md) | fixed | a zero date of MySQL reads as its column's default |
| [N6100](N6100-relays-heap-grows.md) | fixed | a busy relay's heap grows to half of the machine's memory |
| [N6055](N6055-lost-answer-blames-a-poster.md) | fixed | a client whose answer was lost is blamed for the events that waited behind it |
| [N6056](N6056-post-waits-in-a-suspended-node.md) | fixed | posts that wait in a suspended node are dated late, with no gap |
| [N6057](N6057-empty-log-file-is-written-and-emptied.md) | fixed | an empty log file that is written and emptied between two looks loses its lines with no gap |
| [N6058](N6058-pages-skip-a-lagging-shards-instances.md) | fixed | the pages of a list skip the instances of a shard that is behind |
| [N6101](N6101-suspect-with-another-message.md) | fixed | the simulator refused the message that a step has after a drop |
| [N6300](N6300-bench-blames-the-cluster-for-a-late-load.md) | fixed | `bench` counts as false the deadlines that its own load missed |
| [N6301](N6301-oracle-counts-a-removed-nodes-clock.md) | fixed | the simulator expects a removed node's clock to spare the cluster a guess |
| [N6500](N6500-new-map-blocks-the-sorting-room.md) | fixed | a new map blocked a node's large windows for ever |
| [N6250](N6250-a-wait-for-room-repeats-a-failed-pass.md) | fixed | under overload, checking stopped for good |
| [N6251](N6251-copying-a-backlog-fills-the-disks.md) | fixed | a node lost during a backlog could fill the other disks for good |
| [N6350](N6350-large-race-ignores-a-check.md) | fixed | in a race of over 8 events, a check with no arithmetic was not tried in other places |
| [N6351](N6351-twins-name-other-gaps-after-a-drop.md) | fixed | twins could name different gaps in the suspect of a deadline that only a drop made |
| [N6352](N6352-stand-in-sum-after-a-drop.md) | fixed | a racing sum stood in for a failure, though a dropped sum may have come before it |
| [N6450](N6450-busy-primaries-are-called-slow.md) | fixed | busy primaries were called slow, and one lane moved four times in 18 s |
| [N6451](N6451-leader-of-hundreds-is-swamped.md) | fixed | the leader of 282 small machines had no idle time, and kept being replaced |
| [N6200](N6200-a-stopped-lane-lets-its-whole-backlog-in.md) | fixed | after a long stall, nothing was checked for 15 to 25 s |
| [N6201](N6201-directory-readings-widen-bounds.md) | fixed | after a stall, some sources had bounds of half a second |
| [N6202](N6202-a-twin-goes-back-to-an-old-checkpoint.md) | fixed | a trailing twin dropped its state, and fell further behind |
| [N6353](N6353-timers-that-are-due-at-once.md) | fixed | the brute-force check does not confirm one violation of timers that are due at once |
| [N6400](N6400-a-copy-fetches-its-state-again-and-again.md) | fixed | a copy with large tiles fetched its twin's state again and again |
| [N6401](N6401-a-cancelled-tile-was-called-damaged.md) | fixed | a node blamed its disk for a tile that it had deleted itself |
| [N6402](N6402-a-list-reads-every-tile.md) | fixed | a list of instances reads every tile before its first line |
| [N6452](N6452-lane-moves-starve-the-balancer.md) | partly fixed | every alert of a large cluster waits for its most starved machine |
| [N6550](N6550-fault-check-fails-on-starved-cores.md) | open | the fault check fell behind on starved cores, and had a gap |
| [N6203](N6203-ranges-are-cut-during-a-catch-up.md) | fixed | the balancer cut ranges during a catch-up, and the cluster then lost ground |
| [N7000](N7000-node-understates-a-slew.md) | fixed | the Node client measured a slew as less than it was |
| [N6650](N6650-a-lost-nodes-copies-pin-the-log.md) | fixed | in an overload, a lost node's copies kept the lanes from being trimmed |
| [N6651](N6651-the-balancer-cuts-in-a-stall.md) | fixed | the balancer cut ranges while rules waited for a source |
| [N6652](N6652-lanes-sent-back-to-a-full-disk.md) | fixed | lanes were moved to and from a full disk every second |
| [N6653](N6653-spills-went-to-the-device.md) | fixed | input that waited for a slow source was written straight to the device |
| [N6654](N6654-bench-called-an-owed-violation-false.md) | fixed | `bench` called a violation false that stood for a dropped one |
| [N6700](N6700-a-range-was-cut-for-rows-that-only-waited.md) | fixed | ranges were cut for rows that only waited, and the cuts stopped their alerts |
| [N6701](N6701-new-copies-with-tiles-slow-busy-nodes.md) | open | with large tiles, alerts are late on nodes that have nothing to spare |
| [N6750](N6750-both-sides-of-a-split-in-touch.md) | fixed | in a large cluster, both sides of a split counted as in touch |
| [N6800](N6800-cut-inside-a-hot-total.md) | fixed | a cut inside a hot account made its shard busier |
| [N6850](N6850-kafka-cell-with-a-late-producer.md) | fixed | a Kafka cell of `bench/shapes` failed with 13,943 inconclusive verdicts |
| [N6900](N6900-mistakes-that-passed-in-silence.md) | fixed | common mistakes passed in silence |
| [N6901](N6901-errors-that-misled.md) | fixed | some errors gave the wrong advice, or scrolled away |
| [N6950](N6950-otlp-retry-after-a-failover.md) | fixed | a retried OpenTelemetry log counted twice after a failover |
| [N6951](N6951-late-event-cancels-later-failures.md) | fixed | a late event cancels held violations that it cannot have prevented |
| [N6952](N6952-backtest-reads-behind-a-slow-disk.md) | fixed | the simulator's backtest gave up behind a slow disk's queue |
| [N6953](N6953-twins-list-lost-entries-differently.md) | fixed | twins list different gaps for one suspect after a lane has lost entries |
| [N6954](N6954-scout-forgets-a-newer-event.md) | fixed | the scout forgot an event, and reported a false violation |
| [N6600](N6600-a-stopped-feed-rests-for-half-of-the-stop.md) | fixed | after a pause of 60 s, checking stood still for 30 s more |
| [N6601](N6601-a-long-collection-is-taken-for-a-failure.md) | fixed | in a backlog, a long garbage collection was taken for a node's failure |
| [N6602](N6602-a-lane-moves-in-a-cold-start.md) | fixed | a new cluster may move a lane in the first seconds of its load |
| [N6751](N6751-handshakes-hold-every-rule.md) | fixed | a new backup's handshakes held every rule for seconds |
| [N6752](N6752-slow-machines-skip-their-rehearsal.md) | fixed | the slowest machines skipped their rehearsal |
| [N6902](N6902-alerts-are-late-after-a-fast-fill.md) | open | alerts are late after a fast fill to 200M instances |
| [N6957](N6957-newcomer-turned-away-is-late.md) | fixed | a source that connected beside a slow link was turned away, and then was late |
| [N6956](N6956-twins-differ-during-the-upgrade.md) | fixed | twins of two releases differ, and a failure across an edit of a rule with a look-up has no verdict |
| [N6958](N6958-posts-behind-lost-packets-swap.md) | fixed | posts without times waited behind lost packets, and gave false violations |
| [N7001](N7001-a-kill-takes-longer-than-in-0.3.0.md) | fixed | a node's kill held events for seconds |
| [N7010](N7010-a-backlog-suspends-a-sound-rule.md) | fixed | a backlog suspended a sound rule |
| [N7011](N7011-a-pattern-is-treated-as-a-spelling.md) | fixed | a pattern was treated as a spelling, though it picks records |
| [N7012](N7012-a-dropped-record-mints-a-key.md) | fixed | a dropped record that may have been no event minted a key |
| [N7013](N7013-an-adjusted-guard-on-time.md) | fixed | after an adjusted limit, a guard on `time` left no doubt |
| [N7014](N7014-a-longer-timer-hides-a-longer-count.md) | fixed | a longer timer elsewhere in a rule defeated the refusal of a longer count |
| [N7015](N7015-one-dismissal-uncovers-anothers-drops.md) | fixed | dismissing one source's overflow uncovered another's drops |
| [N7016](N7016-an-index-into-an-empty-value.md) | fixed | a path with an index was an error where one with dots is missing |
| [N7017](N7017-a-resting-twin-is-taken-for-a-level-one.md) | fixed | a resting twin was taken for a level one |
| [N7018](N7018-plain-rotation-makes-gaps.md) | fixed | plain rotation made gaps, once the log agent proved its files |
| [N7019](N7019-a-live-log-is-judged-by-its-name.md) | fixed | a live log was taken for a rotated one, or for another's successor, by its name |
| [N7020](N7020-a-numbered-log-is-taken-for-a-copy.md) | fixed | a numbered log that starts beside a busy one is taken for its copy |
| [N7021](N7021-a-full-disk-freezes-a-stated-delay.md) | fixed | a full disk freezes a stated delay, and the cluster does not recover |
| [N7100](N7100-losses-of-the-core-hide-a-slow-clock.md) | fixed | losing its core hid a slow clock from an emitter |
| [N7101](N7101-a-node-that-is-behind-keeps-no-events.md) | fixed | a node that was behind said that the cluster keeps no events |
| [N7102](N7102-tests-that-counted-on-a-quick-machine.md) | partly fixed | tests on real processes counted on a quick machine |
| [N7200](N7200-values-that-0.4.0-misreads.md) | fixed | five values kept their shape and changed their meaning after 0.4.0 |
| [N7201](N7201-old-name-blocks-every-edit.md) | fixed | below level 3, a member named like `a[0]` blocked every edit |
| [N7202](N7202-older-node-ignores-a-filter.md) | fixed | through a node of 0.3.0, `alerts --open` listed every verdict |
| [N7300](N7300-a-lost-nodes-copies-stop-events.md) | fixed | after one kill, the survivors filled their disks with the lost node's lanes |
| [N7301](N7301-a-backlog-deletes-verdicts.md) | fixed | a burst deleted stored verdicts |
| [N7302](N7302-lanes-refuse-with-room.md) | fixed | lanes refused events though they had room |
| [N7303](N7303-status-hides-a-backlog.md) | fixed | `status` hid a backlog, or said that it would end in 0 s while nothing moved |
| [N7304](N7304-small-drops-prolong-a-mass-loss.md) | fixed | small drops kept a mass loss going |
| [N7305](N7305-room-for-checkpoints-costs-verdicts.md) | fixed | the room for checkpoints grows in a burst, and costs verdicts that were near their share |
| [N7400](N7400-log-agent-guesses-which-file-is-which.md) | fixed | log lines are skipped or read twice, with no gap |
| [N7401](N7401-root-agent-follows-a-users-link-to-a-log.md) | fixed | a root agent follows a user's link, and puts root's secrets in verdicts |
| [N7402](N7402-first-tail-withdraws-every-violation.md) | fixed | starting `agent --tail` on one more host withdraws every stored violation |
| [N7403](N7403-relayed-loss-makes-a-gap-in-1970.md) | fixed | a relayed loss makes a `clock` gap in 1970, or at the last reboot |
| [N7404](N7404-unended-line-holds-a-hosts-rules.md) | fixed | one unended line holds all of a host's rules |
| [N7405](N7405-odd-name-ends-the-agent-and-files-stay-open.md) | fixed | a file's name ends the agent, and finished files stay open |
| [N7406](N7406-log-is-deleted-under-its-writer-unwatched.md) | partly fixed | a log is deleted while the agent is down, and its writer keeps it |
| [N7500](N7500-stated-wait-doubts-every-type.md) | fixed | one client's `waited_ms` put every posted type in doubt, and could be lost |
| [N8500](N8500-a-gap-counts-as-the-first-event.md) | fixed | a gap counted as a rule's first event, and ended its past early |
| [N8501](N8501-waits-that-covered-too-little.md) | fixed | a client's stated wait did not cover all that was queued behind it |
| [N8502](N8502-a-barred-line-is-called-a-gap.md) | fixed | a wrong line of a type that the token lacks was called a gap, and made none |
| [N8503](N8503-a-lapse-voids-the-watch-for-slews.md) | fixed | sources that died in an outage became `clock` gaps, if their adopter once stood still |
| [N8504](N8504-a-lost-lock-in-another-namespace.md) | fixed | a live Java process in another container was adopted once it had read its own lock |
| [N8505](N8505-a-cold-nodes-first-post-is-late.md) | partly fixed | a type's first post on a cold node was partly late |
| [N8506](N8506-a-prompt-repeat-is-taken-for-an-overtaken-post.md) | partly fixed | a repeat of a post with a tag from the future made a `delayed` gap, with no fault |
| [N8507](N8507-a-dead-scripts-watch-dies-with-it.md) | fixed | events of a Python or Node process that was killed in a stall became `clock` gaps |
| [N8508](N8508-a-short-wait-was-late-beside-a-pause.md) | fixed | a short stated wait was `late` beside its node's pause |
| [N8509](N8509-an-open-match-that-the-oracle-does-not-allow.md) | open | a look-up reports an open match that the oracle does not allow |
| [N7501](N7501-node-behind-on-rules-refuses.md) | fixed | a node that was behind on the rules refused a right post, with no gap |
| [N7502](N7502-drain-blinds-posted-types.md) | fixed | a planned drain was a gap of 17 s for posted types |
| [N7503](N7503-stuttering-node-stops-posted-rules.md) | fixed | one node that kept stalling stopped every rule on a posted type |
| [N7504](N7504-second-deflated-stream-is-dropped.md) | fixed | part of a deflated post was dropped, with a 200 |
| [N7505](N7505-late-record-of-two-events-gets-200.md) | fixed | a post whose every event was late got 200 |
| [N7550](N7550-three-regressions-of-posts-without-times.md) | fixed | a distant client was an endless gap, and two kinds of stated wait covered too few types |
| [N7600](N7600-resolved-in-the-same-instant.md) | fixed | a violation stayed open if its resolution had the same time |
| [N7601](N7601-no-resolution-after-a-drop.md) | fixed | a violation that rested on a dropped event was never resolved |
| [N7602](N7602-an-ending-overtakes-its-violation.md) | fixed | a webhook got an ending or a withdrawal before its violation |
| [N7603](N7603-a-resolved-violation-opens-again.md) | fixed | a violation that was stored after its resolution opened again, and never ended in a pager |
| [N7604](N7604-alertmanager-misses-endings.md) | fixed | past 100 endings Alertmanager's alerts went on firing, and a quick one paged nobody |
| [N7605](N7605-pagerduty-loses-track.md) | fixed | PagerDuty's alerts were never triggered, opened again, or left open, and a page waited a minute |
| [N7606](N7606-an-edit-strands-alerts.md) | fixed | an edit of a rule's severity, owner or shadow mode left its alerts open for ever |
| [N7607](N7607-all-clear-while-a-trouble-lasts.md) | fixed | destinations were told that all was well while a trouble got worse |
| [N7608](N7608-idle-resolutions-stop-the-open-list.md) | fixed | one team's healthy traffic stopped the list of open violations for everybody |
| [N7609](N7609-acknowledging-gets-404.md) | fixed | acknowledging a stored violation got a 404 |
| [N7610](N7610-a-backtest-calls-a-failure-removed.md) | fixed | a backtest's diff said that an edit removed a failure which the new text has too |
| [N7611](N7611-a-team-resumes-past-its-quota.md) | fixed | a team could resume a rule that its quota had suspended |
| [N8600](N8600-idle-logs-that-come-back-are-read-again.md) | fixed | idle rotated logs that left a listing and came back were read again |
| [N8601](N8601-a-log-comes-and-goes-while-the-agent-is-down.md) | partly fixed | a log that came and went while the agent was down left no gap |
| [N8602](N8602-alertmanager-pages-again-for-what-is-over.md) | fixed | after a failover, Alertmanager paged again for violations that were over |
| [N8603](N8603-a-status-page-that-hangs-holds-up-alerts.md) | fixed | a status page that hung held up Alertmanager's violations |
| [N8604](N8604-three-rules-get-fewer-pages.md) | fixed | with three or more rules in one notification, each got fewer than 10 alerts from PagerDuty |
| [N8605](N8605-a-paused-courier-opens-pages-again.md) | fixed | a courier that had been paused opened resolved alerts in PagerDuty again, for good |
| [N8606](N8606-a-node-with-no-leader-ends-anothers-trouble.md) | fixed | a node with no leader resolved the alert of a trouble that lasted |
| [N8607](N8607-a-restart-finishes-a-live-log.md) | fixed | after a restart, the agent took a quiet log for finished though its writer had it open |
| [N8608](N8608-a-log-that-is-appended-to-its-rotated-file.md) | fixed | a log that was appended to its rotated file counted twice |
| [N8609](N8609-a-backtest-counts-events-twice.md) | fixed | a backtest with a hole counted events twice |
| [N8610](N8610-a-lost-copy-of-kept-events-is-never-made-again.md) | fixed | a copy of kept events that was lost with its disk was never made again |
| [N8611](N8611-endings-ignore-incarnations.md) | fixed | within one instant, endings ordered sources of one name otherwise than the trace |
| [N8612](N8612-wrapped-events-take-their-arrays-order.md) | fixed | the events that one record wraps were judged in their array's order |
| [N8613](N8613-a-mapped-log-is-skipped.md) | fixed | a log that is written through a memory mapping was skipped, with no gap |
| [N8614](N8614-plain-text-above-a-nested-type-is-a-gap.md) | fixed | with a nested type, each line of plain text was a gap for all types |
| [N8615](N8615-a-second-rename-refuses-a-token.md) | fixed | after an event's second rename, a token for its first name was refused |
| [N8616](N8616-the-console-and-inspect-mislead.md) | fixed | the console and `inspect` misled about endings and long lists |
| [N8617](N8617-a-rolling-restart-strands-a-trouble.md) | fixed | after a rolling restart, a trouble's alert stayed open in PagerDuty |
| [N8618](N8618-a-new-watch-tells-that-all-is-well.md) | fixed | a leader that had just begun to watch told that all was well while a trouble lasted |
| [N8619](N8619-a-later-log-accounts-for-an-archive.md) | fixed | a later log of the same name accounted for an archive that was never read |
| [N8620](N8620-a-quiet-writer-of-a-deleted-log.md) | fixed | an agent that may not ask for a file's writers let go of a quiet service's old log |
| [N9000](N9000-kafka-records-that-have-gone-are-repeated.md) | fixed | a repeat counted twice if Kafka had dropped its original while the command was down |
| [N9001](N9001-a-repeat-moves-to-an-added-partition.md) | partly fixed | a repeat counted twice after its topic had gained a partition |
| [N9002](N9002-kafka-alerts-refused-a-shared-file.md) | fixed | `kafka-alerts` refused a client's file that had a consumer's settings |
| [N9003](N9003-an-upgraded-agent-doubts-an-empty-log.md) | fixed | an agent that was upgraded from 0.4.0 made a gap for each empty log |
| [N9004](N9004-a-late-first-line-is-taken-for-a-copy.md) | fixed | a late first line of a new numbered log was passed over, and withdrew nothing |
| [N9005](N9005-questions-swamp-a-distant-broker.md) | fixed | the Kafka command swamped a broker that was a few milliseconds away, and rules stood still |
| [N9006](N9006-acknowledgements-fill-the-heap.md) | fixed | 24 acknowledgements of old violations ended a node |
| [N9007](N9007-a-returning-leader-strands-a-trouble.md) | fixed | a leader that came back left its successor's trouble open in PagerDuty |
| [N9008](N9008-many-partitions-open-slowly.md) | fixed | a takeover of 200 partitions took two minutes, and records were refused as late |
| [N9009](N9009-whole-seconds-hide-a-line-that-is-passed-over.md) | fixed | with whole seconds, a line that was passed over after a truncation had no gap |
| [N8621](N8621-a-line-that-was-left-out-comes-late.md) | fixed | a line that had been left out in a gap came late after its log was edited |
| [N8650](N8650-the-wait-for-a-lost-probe-overran.md) | fixed | after one lost probe, rules waited up to 0.2 s longer than the manual says |
| [N8651](N8651-a-wrong-vouch-blamed-before-its-gap.md) | fixed | after a wrong vouch, a shard reported violations before it had their gap |
| [N8652](N8652-the-fault-check-doubted-a-true-mass-loss.md) | fixed | the fault check did not believe a mass loss that ended after its last drop |
| [N8653](N8653-an-alerts-link-gave-an-empty-page.md) | fixed | a cursor from before a failover gave an empty page, though a verdict lay after it |
| [N7700](N7700-retry-counts-part-of-a-record-twice.md) | fixed | an OpenTelemetry retry counted part of a record twice |
| [N7701](N7701-live-spool-is-adopted.md) | fixed | a live Java emitter's spool was adopted once its lock was deleted |
| [N7702](N7702-live-hosts-retires-too-much.md) | fixed | `sources retire --live-hosts` retired bridges, and sources of listed places |
| [N7703](N7703-a-moved-start-stays-fresh.md) | fixed | `rules backtest --fresh` stayed fresh when its start was moved |
| [N7704](N7704-backtest-calls-an-event-dropped.md) | fixed | a backtest called an accepted event dropped |
| [N7705](N7705-a-record-races-with-its-items.md) | partly fixed | a record raced with its own items |
| [N7706](N7706-index-into-a-header.md) | fixed | an index into a captured header failed if it had one value |
| [N7800](N7800-a-trailing-rule-fills-the-memory.md) | fixed | a rule that trailed another filled the memory, and was suspended |
| [N7801](N7801-a-flipped-bit-in-each-twin.md) | fixed | one flipped bit in a tile of each twin lost the whole range |
| [N7802](N7802-two-rules-fill-the-memory.md) | fixed | two rules that filled the memory together stopped intake for good |
| [N7803](N7803-a-dismissal-waits-behind-the-backlog.md) | partly fixed | a dismissal that would free memory waits behind the backlog |
| [N7804](N7804-the-heaps-bounds-do-not-add-up.md) | partly fixed | the bounds on a node's queues add up to more than its heap |
| [N8000](N8000-a-long-stall-doubles-the-bounds.md) | fixed | after a long stall the nodes' own error doubled the bounds, and made gaps |
| [N8001](N8001-a-storm-of-questions-for-the-time.md) | fixed | after a stall, every source asked for the time a hundred times a second |
| [N8002](N8002-sources-are-overdue-as-they-return.md) | fixed | after a stall, a source that was a moment slower than the rest was overdue |
| [N8003](N8003-rounds-of-credit-wait-for-readings.md) | fixed | rounds of credit waited for a few sources' readings of the clock |
| [N8004](N8004-a-short-wait-left-a-new-agent-late.md) | fixed | with a shorter wait for newcomers, a new agent's first event was late |
| [N8250](N8250-a-stated-wait-counts-twice.md) | fixed | a stated wait behind a slow answer counted twice, and made a gap |
| [N8400](N8400-lost-entries-hid-only-the-lagging-types.md) | fixed | after a restore, a lane's gap covered only the types that had lagged |
| [N8401](N8401-an-expired-violation-is-not-withdrawn.md) | fixed | a false violation stood because it had expired |
| [N8402](N8402-the-simulated-operator-gave-a-false-time-of-death.md) | fixed | the simulator's operator gave a false time of death |
| [N8403](N8403-a-sum-that-nothing-reads-freezes-a-key.md) | fixed | a window's sum that nothing read put its key in doubt for good |
| [N8404](N8404-a-search-for-violations-reads-every-rules.md) | fixed | a search for violations to withdraw read those of every rule |
| [N8405](N8405-rounding-over-a-range-was-anything.md) | fixed | a rounded quotient of a range could be anything |
| [N8406](N8406-a-spill-keeps-the-room-of-checkpoints.md) | fixed | on a nearly full disk, a spill's dead pages kept checkpoints out for good |
| [N8407](N8407-a-burst-crowds-the-rules-of-other-types.md) | fixed | a burst of one type gave the rules of other types a `crowded` gap |
| [N8408](N8408-a-replacement-cannot-fetch-its-tiles.md) | fixed | with under 512 MiB free, a lost copy was never replaced, and no lane was trimmed |
| [N8409](N8409-a-moved-newcomers-tail-starts-in-1970.md) | fixed | a lost host's gap started in 1970, and withdrew every stored violation of its types |
| [N8410](N8410-the-oracle-ignored-an-overflow-at-a-windows-edge.md) | fixed | the oracle ignored an overflow that a window's edge allows |
| [N8411](N8411-a-new-lanes-tail-file-hides-what-is-kept.md) | fixed | a loss of power just after a lane was added hid all earlier events from backtests |
| [N8412](N8412-twins-go-back-while-catching-up.md) | fixed | under strain and faults, copies stand still or go back while they catch up |
| [N8251](N8251-a-damaged-head-gives-up-a-restored-lane.md) | fixed | after a restore, one damaged head gave up a whole lane |
| [N5000](N5000-events-behind-a-slow-answer.md) | fixed | events that waited behind a slow answer were blamed |
| [N5001](N5001-poster-cut-off-from-every-node.md) | fixed | a client that was cut off from every node was blamed |
| [N5002](N5002-stated-delay-is-called-a-trouble.md) | fixed | a delay that a sender had stated was called a trouble |
| [N5003](N5003-oracle-dates-a-newcomers-drop-before-the-guess.md) | fixed | the oracle dated one end of a newcomer's drop by the time before a guess |
| [N5050](N5050-path-into-a-string-is-absent.md) | fixed | A path into a string or an array passed for an absent field |
| [N5051](N5051-captured-header-is-no-key.md) | fixed | A captured header could not be a key |
| [N5052](N5052-strict-tests-skip-files.md) | fixed | `rules test FOLDER --strict` passed a folder that did not compile |
| [N5053](N5053-error-status-applies-part-of-a-post.md) | fixed | A post got an error though it was applied, so a shipper's retry counted twice |
| [N5054](N5054-one-foreign-line-loses-the-batch.md) | fixed | One ordinary log line cost its whole post |
| [N5055](N5055-post-with-a-delay-is-stamped-on-arrival.md) | fixed | A post that stated a delay, and had no times, was stamped on arrival |
| [N5056](N5056-gzipped-post-is-called-bad-json.md) | fixed | A gzipped post was called bad JSON |
| [N5057](N5057-kill-between-action-and-emit.md) | open | a kill between an action and its `emit` gives a violation |
| [N5100](N5100-postgres-columns-and-partitions.md) | fixed | Partitioned tables, padded keys and NaN gave false violations |
| [N5101](N5101-mysql-log-leaves-things-out.md) | fixed | MySQL and MariaDB gave false violations |
| [N5102](N5102-equal-changes-pass-for-repeats.md) | fixed | A change that looked like another was dropped with no gap |
| [N5150](N5150-otlp-repeat-by-content.md) | fixed | a span or log that came again by another route counted twice |
| [N5151](N5151-repeat-beyond-the-window.md) | fixed | a Kafka record that repeated one from before the window counted twice |
| [N5152](N5152-client-file-outlasts-the-source-wait.md) | fixed | a vendor's client file made a takeover outlast the source wait |
| [N5153](N5153-collector-retries-after-the-grace.md) | fixed | the Collector retried after a restarted receiver had stopped waiting |
| [N5154](N5154-protobuf-schemas-as-text.md) | fixed | one Protobuf record ended the command if the registry gave only text |
| [N5155](N5155-warning-of-undeclared-types.md) | fixed | healthy feeds warned of undeclared types |
| [N5156](N5156-kafka-exits-at-a-start-without-brokers.md) | fixed | `kafka` exited if the brokers were down while it started |
| [N5200](N5200-first-day-blames-the-past.md) | fixed | on a cluster's first day, a refund of last week's charge was a violation |
| [N5250](N5250-a-rule-that-never-ran-throws.md) | fixed | a rule that is suspended from its start throws, also while it is abandoned |
| [N5251](N5251-a-full-table-blamed-on-a-rule.md) | fixed | a full table is blamed on the rule that happens to be at work |
| [N5252](N5252-removed-rule-keeps-its-held-violations.md) | fixed | twins differ for good after a rule is removed |
| [N5300](N5300-a-stall-widens-clock-bounds.md) | fixed | a stall widened the clock bounds of its whole backlog |
| [N5350](N5350-crashes-lose-kept-events.md) | fixed | a crash left the last kept events on one disk, or on none |
| [N5400](N5400-bench-holds-time-out-after-a-surge.md) | fixed | after an overload of over five times, the benchmark's own holds timed out |
| [N5401](N5401-bench-leaves-spools.md) | fixed | a benchmark that was cut off left its spools in shared memory |
| [N5450](N5450-doubted-record-is-an-event.md) | fixed | a Kafka record that may have been a repeat still counted |
| [N5451](N5451-equal-logs-hide-a-second-charge.md) | fixed | a second, equal OTLP log was dropped as a repeat |
| [N5452](N5452-foreign-first-line-loses-the-batch.md) | fixed | a foreign first line still cost a shipper its batch |
| [N5453](N5453-unsent-columns-read-as-absent.md) | fixed | A generated column and a zero date read as absent |
| [N5454](N5454-number-types-were-known-by-name.md) | fixed | A domain's number, or an unsigned one, was another key |
| [N5455](N5455-old-node-counts-a-doubted-record.md) | fixed | a node of 0.3.0 counts a record that `kafka` has marked as doubted |
| [N5456](N5456-lone-brace-costs-a-batch.md) | fixed | a post that starts inside a printed object still gets 400 |
| [N5457](N5457-receivers-of-two-releases-count-a-retry-twice.md) | fixed | beside nodes of 0.3.0, receivers of two releases count a retry twice |
| [N5500](N5500-status-lag-of-the-leading-rule.md) | fixed | `status` gave the lag of the leading rule as the cluster's |
| [N5600](N5600-short-pause-withdraws-later.md) | fixed | a short pause of a node withdraws true violations up to 15 s later |
| [N5601](N5601-message-just-after-an-adjustment.md) | fixed | just after an adjustment, a violation had the old message or none |
| [N5602](N5602-withdrawn-just-before-a-gap.md) | fixed | a true violation just before a `delayed` gap was withdrawn |
| [N5650](N5650-delete-without-its-old-row.md) | fixed | a delete without its old row has null or 0 in the other columns |
| [N5900](N5900-late-gap-renews-an-ended-mark.md) | fixed | after two late events in a rule with look-ups, twins could differ on a suspect |
| [N5901](N5901-partly-late-event-passes-for-one-more.md) | fixed | a partly late event could give a false violation |
| [N5902](N5902-late-gap-renews-a-windows-doubt.md) | fixed | after a late gap in a rule that windows steer, twins could differ on a suspect |
| [N5950](N5950-overlapping-moves-stop-trimming.md) | fixed | overlapping moves stopped the trimming of lanes |
| [N5951](N5951-every-copy-scans-the-verdict-log.md) | fixed | after a late gap, every copy was sent the whole verdict log |
| [N5952](N5952-posts-use-only-founding-lanes.md) | partly fixed | posts and bridges use only the lanes that a cluster began with |
| [N7022](N7022-a-clients-first-short-wait-is-a-gap.md) | open | a client's first stated wait of half a second to a second is a gap for its own keys |
| [N8100](N8100-a-busy-node-lost-its-lanes.md) | fixed | a node that was only busy lost its lanes, which made a short trouble long |
| [N8101](N8101-memory-kept-work-on-a-starved-node.md) | fixed | with a large state, a node that stayed short of CPU was not relieved |
| [N8102](N8102-shards-in-doubt-are-moved-and-cut.md) | open | after a stall that drops events, a busy cluster loses ground, and moves and cuts its shards |
| [N8103](N8103-lanes-move-among-starved-machines.md) | partly fixed | when most machines are starved, lanes move from one to the next |
| [N8450](N8450-the-lighter-rule-is-suspended.md) | fixed | of two rules that filled the memory, the lighter could be suspended |
| [N8451](N8451-a-twin-with-dear-rules-never-copies.md) | fixed | a twin with dear rules trailed by minutes, and did not take its leader's state |
| [N8452](N8452-status-advises-dismissing-every-gap.md) | fixed | for a lost node, `status` advised dismissing every gap, and called no rule blind |
| [N8453](N8453-a-restored-clusters-past-ends-too-soon.md) | fixed | after `restore`, the past ended before the applications had reached the new cluster |
| [N8454](N8454-two-old-copies-ask-each-other.md) | fixed | during a move, two late copies gave up their states for each other |
| [N8455](N8455-no-command-for-lost-twins.md) | fixed | when both twins of a shard were lost, `status` gave no command that helped |
| [N8456](N8456-a-late-rule-with-no-wait.md) | fixed | `status` could show a long lag and name no wait |
| [N8457](N8457-a-rule-is-suspended-while-its-copy-still-works.md) | fixed | a rule was suspended for memory while its copy was still working off a burst |
| [N8458](N8458-a-rule-is-suspended-for-a-small-part-of-the-memory.md) | partly fixed | when many rules fill the memory together, one with little of it is suspended in vain |
| [N8459](N8459-a-rules-lag-left-out-busy-copies.md) | fixed | a rule's lag left out the ranges whose copies were too busy to answer |
| [N8460](N8460-a-damaged-backup-is-half-restored.md) | fixed | two kinds of damaged backup got a 500, and one left a cluster half restored |
| [N8461](N8461-a-suspension-that-frees-nothing.md) | fixed | a rule that had filled the disks and the memory was suspended, and freed neither |
| [N8462](N8462-alerts-are-late-after-an-allowed-stop.md) | partly fixed | just after a burst, alerts were late after a stop that `can-stop` had allowed |
| [N8463](N8463-a-replacement-fills-a-small-disk.md) | fixed | a lost copy was rebuilt on a disk that is too small, and all intake stopped |
| [N8850](N8850-replacing-disks-loses-kept-events.md) | fixed | replacing each machine's disk in turn lost all kept events |
| [N8851](N8851-can-stop-waits-for-a-low-disk.md) | fixed | `can-stop --wait` never returned while a partner's disk was low |
| [N8852](N8852-a-resting-twin-forgets-what-its-events-cost.md) | fixed | a twin that rested on a new state did not copy again |
| [N8104](N8104-twins-give-up-their-state-together.md) | fixed | after a long catch-up many twins give up their state at once, and a failover then replays minutes |
| [N8105](N8105-a-longer-period-counted-as-delay.md) | fixed | a lane's longer period was counted against its nodes |
| [N7950](N7950-a-passes-arrays-count-as-state.md) | fixed | a pass's arrays counted as state, and took room on the disk |
| [N8050](N8050-a-quiet-source-holds-up-each-round.md) | fixed | a quiet source held up each round of a backlog |
| [N8051](N8051-an-old-tag-loses-its-proof.md) | fixed | after a stall, events with a tag could race all the same |
| [N7900](N7900-a-hot-keys-race-is-quadratic.md) | fixed | one event that read a hot total stopped its shard for minutes |
| [N7901](N7901-one-wide-event-crowds-every-rule.md) | fixed | one event with a wide bound gave every rule a `crowded` gap |
| [N7902](N7902-a-backlog-makes-a-crowd.md) | partly fixed | a backlog's wide bounds can make a `crowded` gap |
| [N7903](N7903-a-pass-that-recalls-awaits-input.md) | fixed | a pass that ended for its recalls from tiles waited for new input |
| [N8300](N8300-two-passes-turn-each-other-away.md) | fixed | two copies that borrowed memory in stages turned each other away for ever |
| [N8150](N8150-every-pass-on-a-small-node-dropped-its-arrays.md) | fixed | on a small node every full pass dropped its arrays, and the collector kept it behind |
| [N8151](N8151-twins-on-small-nodes-trail-for-good.md) | fixed | on small, busy nodes the twins trailed for minutes |
| [N7951](N7951-a-twin-pauses-for-a-scout.md) | fixed | a twin paused for a copy that scouted, and neither worked off the backlog |
| [N8152](N8152-pages-with-mixed-deadlines-are-read-in-every-pass.md) | partly fixed | pages with rows of many ages are read whole in every pass |
| [N7952](N7952-a-withdrawal-without-evidence-for-a-newcomer.md) | fixed | a violation is withdrawn for a newcomer's late event, and nothing in the run fits |
| [N8550](N8550-racing-sums-near-a-limit-cost-their-square.md) | fixed | racing sums near a limit cost their square, and the rule was suspended |
| [N8551](N8551-wrong-times-told-late-withdrew-nothing.md) | fixed | wrong times that were told late left a false violation standing |
| [N8552](N8552-an-early-violation-had-no-sequence.md) | fixed | a violation that the scout reported stayed open, if it was resolved in the same instant |
| [N8553](N8553-a-full-disk-kept-tiles-from-being-tended.md) | fixed | on a full disk, tiles were neither mended nor folded |
| [N8554](N8554-an-unsieved-pass-handed-over-all-at-once.md) | fixed | in a pass that was not sieved, all of a parent's children left the rings in one turn |
| [N8555](N8555-an-unknown-timer-multiplied-deadlines.md) | fixed | after an outage, a busy key followed hundreds of deadlines, and its rule was suspended |
| [N8556](N8556-a-time-of-death-freed-nothing.md) | fixed | `--dead-since` freed no suspect of `only after` |
| [N8557](N8557-a-short-rate-limit-stalled-its-shard.md) | fixed | a rate limit whose window is within the error bounds stalled its shard |
| [N8558](N8558-large-rows-in-tiles-had-no-age.md) | fixed | large instances in tiles counted as under a minute old |
| [N8559](N8559-a-guard-on-time-ignored-alike-racers.md) | fixed | a guard on `time` ignored the bounds of racers that are alike, and gave false violations |
| [N8560](N8560-a-dropped-events-bound-was-not-weighed.md) | fixed | a guard on `time` ignored the bound of a dropped event, and gave a false violation |
| [N8561](N8561-a-respelled-condition-breaks-the-hand-over.md) | fixed | a rule is given up at an edit, if a literal in its origin's `if` was respelled before |
| [N8730](N8730-a-test-of-memory-counted-running-versions.md) | fixed | a test of the heap that edits take counted the versions that still ran |
| [N8720](N8720-a-new-type-reached-back-to-the-first-wait.md) | fixed | a new type of a client that is always late withdrew old violations |
| [N8721](N8721-old-verdicts-kept-tiles-off-a-disk.md) | fixed | a rule was suspended while old verdicts held the disk |
| [N8900](N8900-an-early-bound-counts-as-a-late-one.md) | open | a timer's early bound counts as a late one, so a true timeout just before a gap is withdrawn |
| [N8901](N8901-a-backlog-behind-a-retry-is-blamed.md) | fixed | an event that was queued behind a prompt retry was blamed |
| [N8905](N8905-a-crash-loop-of-node-scripts-is-a-gap.md) | open | the events of Node scripts that keep dying in an outage are `clock` gaps |
| [N8904](N8904-a-pause-counts-twice-in-a-stated-wait.md) | open | a node's pause counts twice in a stated wait, so true violations from before it are withdrawn |
| [N8903](N8903-a-dead-script-is-a-gap-though-its-copy-is-sent.md) | fixed | a dead script that had never been heard was a `died` gap, though all its events were sent |
| [N8902](N8902-wrong-times-that-withdrew-nothing.md) | fixed | wrong times that were told late withdrew too little, and too much |
| [N8722](N8722-an-empty-fetch-counted-as-a-loss.md) | fixed | Kafka's audit took an empty answer for a loss, or failed on it |
| [N8800](N8800-a-drain-drops-a-cut-off-nodes-events.md) | fixed | a drain dropped the kept events of a node that was cut off for 4 s |
| [N8801](N8801-a-restored-lane-gives-up-what-a-silent-copy-has.md) | fixed | a restored lane gave up entries that its silent other copy had |
| [N8802](N8802-a-lost-first-event-ends-a-past.md) | fixed | a first event that a failover lost could end a rule's past |
| [N8803](N8803-a-race-suspect-with-no-racer.md) | fixed | a line that a step never reached made it a `race:` suspect |
| [N8804](N8804-the-oracle-lacked-an-ignored-late-event.md) | fixed | the oracle lacked a partly late event whose `if` does not hold |
| [N8805](N8805-the-oracle-demanded-a-trim-inside-a-delivery.md) | fixed | the oracle demanded a trim inside a delivery |
| [N8806](N8806-going-back-leaves-tiles.md) | open | a node that goes back to 0.4.0 keeps its tiles |
| [N8950](N8950-a-band-within-the-bounds.md) | fixed | a guard with a narrow band for `time` gave false violations |
| [N8951](N8951-a-stored-duration-was-exact.md) | fixed | stored durations, and timers' guards on `time`, were taken as exact |
| [N8952](N8952-a-drop-steered-at-its-stamp.md) | fixed | a guard on `time` steered a dropped event by its stamp alone |
| [N8953](N8953-a-window-reader-after-the-failure.md) | fixed | a window's reader that followed a failure in its source kept its stamped sum in other orders |
| [N8954](N8954-a-race-across-a-change-of-rules.md) | fixed | a racer that was stamped after a change of rules could not spare a failure before it |
| [N8955](N8955-a-like-racer-takes-the-steering-step.md) | fixed | a like racer with a wider bound could have taken a step that `time` steers |
| [N8956](N8956-an-edit-during-a-roll-loses-look-ups.md) | fixed | an edit during a roll from 0.4.0 lost what there was to look up, and failures had no verdict |
| [N8957](N8957-a-renamed-look-up-field-needed-fresh.md) | fixed | an edit that gave a looked-up field another name was refused without `--fresh` |
| [N8958](N8958-an-unknown-total-multiplied-scenarios.md) | fixed | a busy sum that can end its instance took up to 200 steps an event |
| [N8807](N8807-the-oracle-allowed-no-gap-for-a-newcomer-after-a-jump.md) | fixed | the oracle allowed no gap for a source that is born while nodes dispute a jump |
| [N8959](N8959-ranges-left-needless-doubt.md) | partly fixed | the ranges of N8951 made suspects of certain violations |
| [N8960](N8960-an-overtaking-events-stored-time-was-exact.md) | fixed | a time that an overtaking event had stored was taken as exact |
| [N8808](N8808-a-window-that-may-have-been-zero-divides.md) | partly fixed | a step that may have divided by an empty window left no doubt |
| [N8809](N8809-a-backtest-reports-a-key-again-after-a-hole.md) | fixed | a backtest with a hole reported a key that can fail only once a second time |
| [N8961](N8961-twins-differed-after-a-resumption.md) | fixed | twins were said to differ after a rule was suspended and resumed |
| [N8962](N8962-a-total-meets-two-races.md) | fixed | a total that one race had left in doubt was taken as exact in a race of sums |
| [N8810](N8810-a-restore-after-full-disks-doubts-another-lanes-types.md) | open | after a restore, one lane's gap reaches 30 s further back than the oracle allows |
| [N9100](N9100-a-partly-mended-tile-was-called-mended.md) | fixed | the log called a tile mended when only a part of it was |
| [N9110](N9110-an-old-bad-record-was-cut-from-its-gap.md) | fixed | an old record that could not count was cut from its gap |
| [N9111](N9111-posts-are-refused-while-older-events-are-taken.md) | open | posts get 429 after an outage, long before the backlog is full |
| [N9112](N9112-a-small-node-ran-out-of-heap-in-a-turnover.md) | open | a small node ran out of heap when it took over a lost node's work in a backlog |
