# Judging a cluster from outside

## The problem

The simulator runs the real actors, but not the real sockets, files, TLS, HTTP, launcher or spool locks. Its checks were
also written by those who wrote the code. The fault check had to run real processes, and share nothing with the product:
it was written from the docs, without reading the implementation.

## Decisions

| Question | Chosen | Not chosen, and why |
|---|---|---|
| What is the right answer? | An oracle of about 300 lines that knows eleven fixed rules | `slicewatch check` or the reference interpreter on the record. They share the product's compiler, and need every event |
| What is recorded? | Probes, and every hold that is not plainly clean. A verdict on anything unlisted is false | Every event. At 200,000 a second for four minutes that is 48 million lines |
| How does one lost event show? | A rule counts numbered ticks, and a probe makes it fail with the count | Reading instances at the end, which misses a loss and a repeat that cancel |
| How are links cut? | A network namespace for each node, and a wrong hardware address for the peer | A proxy closes or stalls whole connections, and cannot lose one direction. A blackhole route gives the sender an error at once |
| Is latency judged? | It is printed for each fault | A limit. The machine's load was 30 to 90 on 32 cores during these runs |

The alternatives were reasoned about, and not built.

## A wrong guess

The first version took `Emitter.tag()` after an `emit` for that event's effective time. The first run reported 5,273
wrong times and 439 false alerts, all the checker's own: the tag is the clock's present reading, 1 to 6 µs later. So a
history holds a span for each time, and the oracle has three truth values. A capture whose span covers its deadline may
count either way. The test of "exactly at the deadline is in time" moved to two sources that give their own times.

## Gaps whose keys are unknown

The first version judged only drops with known keys, and one silence that ended. Doubt with unknown keys spreads over a
whole event type, so each new story has its own types and rule, and the counters stay exact beside them.

| Story | What the client knows | What is required |
|---|---|---|
| Posts without times | When each thing happened, and bounds on its stamp | A violation only if the rule was broken by what happened, allowing the documented second. An inconclusive verdict only if it fails as stamped, so a lost post cannot hide in a gap. Some verdict whenever it does |
| A source lost for good | Its last promise, and when it left the list | Exact before the promise and after retiring. Between them never a violation, and always one after a dismissal |
| A long overflow | Each drop, and the stretch | Never a violation for a dropped event's key. Exact outside the stretch, rounded down to its second |
| An edit without `--fresh` | The edit's time | No violation for what came before it. Exact once the rule's memory of 3 s has passed |

The counters that are posted over HTTP now pass `on_arrival=true`. Under the default, one run had 5,938 of 18,609 alerts
turn inconclusive, as the docs say that they may: one such client puts its whole event type in doubt around each fault,
also for keys that only emitters send. Allowing that doubt would have blinded the counters exactly when faults happen. With
the option every count must still be exact, and the default has the story above.

The check cannot tell whether a `delayed` gap was needed. Only the cluster knows when it went a second without a commit,
and on a busy machine that happens with no fault at all.

The first overflow story never overflowed into unknown keys. `knownDrops(20)` is a lower bound, and all 1,032 drops kept
their short keys. The run passed, and only a count of the verdicts by cause showed that it tested nothing new. Keys of 100
bytes made 4,226 of them `overflow`. Moves of sources are counted in the report for the same reason: there were none at
20,000 events a second, and 39 at 60,000.

## A soak in bounded memory

| Question | Chosen | Not chosen, and why |
|---|---|---|
| How is an hour judged? | In rounds on one cluster, each with its own history. A verdict for an earlier round's key is false | A streaming checker. It needs a rule for when each story is over, which is a second oracle. The price of rounds is that no source outlives one, and the load rests for about 20 s between them |
| How is a history kept small? | A verdict's text is stored once, and readers give its number | Storing what each reader got. Eight or more readers get the same text. One that differs still gets its own line |
| Whose memory is watched? | The first node's, which is paused and cut off, but never ended | The sum. A node is restarted about every 15 s, so no leak could show |

## What it found

| Run | Finding |
|---|---|
| `local --partitions --seed 1 --seconds 150` | A cut-off node adopted a dead process's spool, and kept it although it could not deliver, while a healthy emitter beside it could have. The source became silent, and 101 events were refused as late. An adopter now lets go |
| The same, seed 7 | A rule change lost its answer in a one-way partition. The repeat was answered with the time of the controller's own later change, which retires old versions, 10 s after the edit. The verdicts were right. The answer now names the edit |
| `--seed 1006 --partitions --nodes 4 --faults KILL_ALL,ISOLATE,KILL_TWO` | A promise over HTTP was answered with 200 and forgotten in a failover 1.3 s later. The source's gap began 5 s early, and five violations became inconclusive. A posted promise is now logged before its answer |
| The same | After every node had restarted, no alert flowed for seconds while `status` listed no wait. It now names the wait for sources that were born in the outage |
| `--seed 1009 --partitions --nodes 5 --memory 1g --rate 40000 --sources 200 --faults KILL_ALL,PAUSE` | Two of five nodes ran out of heap, 10 s after an outage of 15 s. Each shard had the whole backlog in arrays of 800,000 entries. The first guess, from the one node that had died in an earlier run, was the verdict log, which that node led |

None was a false alert or the loss of an accepted event. Most lay between parts that had each been tested alone.

One failure was the harness's own. Seed 42 drained all three nodes whose addresses new clients were given, so they
could reach nothing. It now gives them three current members after each drain.

## Followers that pass a storm

`alerts --follow` began to let alerts pass a storm, and the check required the log's order of it. Since a3fc858 there are
two such commands. One has `--show-cursor`, and is held to the log's order like the three HTTP followers. The default one must
get the same IDs as each list, as often, in any order. A second reader found this as strict as before: sorted lists are
compared and not sets, so a skip and a repeat both show, and `HistoryCheckerTest` plants each. Only the order of the default command
is no longer judged, and the docs no longer promise it. Printed waits are to the first follower, which may now be the one ahead.

## On real machines

Five servers of 2 cores with TLS, a sixth to join, and 4 cores for `record`, at 200,000 events a second from 200 sources.
They were virtual machines whose traffic went through tunnels, and whose processors may differ by a factor of 2. There are two
plans of 410 s. The first has kills, pauses, partitions, a clock and a slow disk. The second has power losses, an old and an
empty disk, a join and a drain.

**At a3fc858 the first plan failed** (seed 52001, 82 million events), so the second was not run. Two servers were cut off from
the other three and from the clients for 12 s. Three lanes had both copies on those two. A source that started 3 s into the
cut had all its 101 events refused as late after it, well inside the wait of 30 s. That is a gap made by a fault of the cluster,
and 130 violations came as inconclusive. It broke `EVERYTHING_IS_ACCEPTED`, `NO_LOST_ALERT`, `NO_NEEDLESS_DOUBT` and
`RECOVERS_UNAIDED`. There was no false alert, no node died by itself, and no log had an error.

Local runs of that commit passed with 3, 4 and 5 nodes (seeds 51003 to 51005), and all 17 faults occurred in them. None of
those faults cuts two nodes off together, so `local` cannot make this case.

**At af5648e, which holds the frontier of a lane that is cut off from most voters, both plans passed** at the first try, one
after the other on one cluster. The first had the same seed, load and timing as before, and the second had seed 52002. Each had 82 million
events. Just before the cut that had failed, two lanes had both copies on the two servers, so the case was met again. No node
died by itself, and no log had an error. Local runs of 150 s with partitions passed with 4 and 5 nodes (seeds 53004 and 53005).

Each cell is the longest wait to be accepted, and the latest alert, in seconds, from that fault until the next. Each is one run.

| Fault | a3fc858 | af5648e |
|---|---|---|
| None | 1.3, 1.4 | 1.2, 1.3 |
| Kill of the leader, 8 s | 1.9, 2.1 | 2.0, 1.5 |
| Kill, 25 s | 2.2, 1.8 | 1.8, 1.5 |
| Pause, 8 s | 1.9, 2.0 | 1.9, 1.6 |
| Pause of the leader, 6 s | 2.0, 1.9 | 1.9, 1.6 |
| One node isolated, 22 s | 2.0, 1.5 | 1.9, 1.5 |
| Two cut from three for 8 s, clients reach all | 2.0, 2.3 | 4.7, 9.1 |
| Two cut from three and from the clients, 12 s | 15.4, 14.8, failed | 15.2, 16.7 |
| Every node cut from every other, 8 s | 9.5, 11.0 | 9.6, 11.9 |
| One-way partition, 8 s | 1.9, 5.3 | 2.0, 1.5 |
| The leader's wall clock a day ahead, 12 s | 1.2, 0.7 | 1.3, 1.0 |
| A disk at 20 operations a second, 15 s | 3.7, 3.4 | 2.9, 3.2 |
| Power loss of one node, 8 s | | 1.9, 1.4 |
| Power loss of every node, 8 s | | 13.6, 17.0 |
| A restart on a disk that is 95 s old | | 2.0, 1.7 |
| A restart on an empty disk | | 2.0, 1.5 |
| A join | | 1.2, 1.3 |
| A drain, which took 4 s | | 1.4, 1.3 |
| Power loss of every node, 8 s, after those | | 15.1, 18.3 |

In the split where clients reach all, alerts waited for the heal this time. Lanes were placed differently in the two runs, so
it is not known whether the fix or the placement is the cause. `TWO_NODES_TO_ACCEPT` was judged by adding to the histories the
stretches in which no two nodes could meet. `local` still has no fault that cuts two nodes off together.

## The soaks

`local --seconds 270 --partitions`, on four cores beside other work. Every round kept every promise. Each ratio is of the last third of the rounds to the middle third.

| Commit, seed | Length | Resident memory | Heap | All disks | Alert p99 in the calm |
|---|---|---|---|---|---|
| `337d5b1`, 2 | 51 minutes | 1.03 | 1.22 | 0.96 | 0.62 to 0.82 s |
| `a3fc858`, 3 | 62 minutes | 1.10 | 0.98 | **1.34** | 0.64 to 0.93 s |

The second run's disks are not flat by the check's limit of 1.25. They went from about 200 MB to 270. At its end, 135 MB of the 178 left were the verdict log, which
is kept for 30 days, so an hour cannot show it level. The check does not count that log apart, so it cannot prove that nothing else grows. The last round's
resident memory was also the highest, at 979 MB against about 730. One sample does not say whether that is a leak.

## What nothing guards

- No test runs `send --shift-ns`, `node drain --cancel` or the `rules export` command, or holds `up` to its 1,000 ports.
- Measured and not judged: alerts within 2 s at p99, `emit` within 5 µs, and a drop being reported as promptly as an alert.
- Neither tested nor checked: an upgrade between two releases one node at a time, and the memory of 10,000 idle HTTP incarnations.
- The fault check never overloads a cluster on purpose. `REFUSALS_ARE_EXPLICIT` mostly sees the 503s of failovers, and recovery
  from an overload that drops events is not checked.

Two documented cases admit a false violation under default settings, and the check has a story for neither. Most wall clocks
may jump ahead while every node is down, so that deadlines fall due early. And the cluster may delay a post without a time
by under a second, which the shop's margin of 2.5 s hides.

## Taking in a second checker

A model tester had written a second check, in Python, from the promises alone. What it had and this one lacked is now here: faults that overlap, faults of clocks, syncs, disks and power, lossy links, posts
with keys, bad posts, Python and Node, a moving hot key, and checks of true time, stalls, secrets and suspects' notifications. `Harm` names a method for each fault, and `Strike` has the steps that they share.

| Choice | Why |
|---|---|
| The cluster's time is compared with the recorder's monotonic clock | The oracle goes by stamps, so it cannot see a timer that ran short. The other check judged every event by true time, which needs a margin in every rule |
| A rule is reworded every 4 s | Edits then meet every fault, and no fault needs to know of rules |
| The shim also answers for the boot ID | A mount namespace for each node would keep the other nodes' disks mounted through a power cut |
| A drift goes out and back | It leaves no offset for later faults |
| A slow link is a token bucket | The test machine's kernel has no `netem`. So a fixed delay in one direction is not covered |
| `all` uses eight clusters | One that is stuck does not hide the other faults, and a history stays small |

Faults of clients' hosts were left out. They need clients in processes of their own, and a history that is joined from several.

Each new fault was run at least once, in batches of six to eight on four shared cores at 1,000 or 2,000 events a second. `all` itself has not been run from end to end, and the batches of links and of clocks that first failed were run again only in part.

| What showed | Outcome |
|---|---|
| A node with a boot ID of its own adopted clients' spools, and made `died` gaps | A mistake of the check. Such nodes now have their own spool folder |
| A source that started while clients could not reach a node was late | Allowed. It now waits to be watched during those faults |
| A suspended node made `clock` gaps of the posts in it, which ended every exact count | Allowed. Counters now avoid that node, and the shop's gap needs a suspension |
| Once, a client's first post without a time got 200 and was a `late` gap, with no fault | Not followed up. It looks like [N72](bugs/N72-first-post-called-late.md) |
| With every client, `LocalFaultsTest` overloaded two cores and failed. So did two clusters on four | The test keeps the clients that it had. In that run `status` twice showed a lag of over 80 s and no wait for the cluster, which was not followed up |

With the old clients but a lane's primary as the victim of the empty disk, that test took over 90 s to recover on two cores that others used too, where it usually takes 20 s. The cause was not found. The test keeps its old victims.

## A rule's first post

`LocalFaultsTest` failed once with needless doubt. Its first `ship` is posted 3 s in, just as its first fault strikes, and that time the post met the failover. No lane waits for the very first post to a rule, so it was accepted and
was also late news, as [the manual](../docs/reference/http.md) says. The check did not know that. The timing and the workload are unchanged.

A first change allowed any doubt about the keys of that post, and a reviewing model rejected it as too broad. `FirstPost` allows only doubt that blames a `late` gap, for the keys of that one post or for its rule at its time, and only if a fault overlaps it.
`HistoryCheckerTest` shows each of those bounds. The failed history was not kept, and 15 runs with the fault moved about that moment did not make the post late again, so this form has met only planted histories.

It then failed again with no fault near: at a load of 150, the first `ship` took 0.2 s ([N7102](bugs/N7102-tests-that-counted-on-a-quick-machine.md)). The shop now announces its types before the load, as the manual asks, and `FirstPost` with its excuse is gone.

## Two tests that failed by chance

| Test | Why | Now |
|---|---|---|
| `ClientsTest.anAgentsLogIsListedWithItsEventsAndNotItsBytes` | It called only the first node, which an earlier case kills if that leads a certain lane | It is given every node |
| `KafkaTest.badRecordsAreGapsAndProducersThatShareAPartitionAreOrderedByTime` | Its last record is unreadable, and that gap may reach back to the last promise. The test gave the command 200 ms to make one. With no pause it failed in the same way | It waits for an earlier violation first, and demands the same |

## Crowded lanes, look-ups and backtests

A model tester who wrote none of the code ran these on real processes, on seven to fourteen shared cores, from 994aba37 to 38b79e30. Each is one run. *The second check* is the Python one above, here with about 290 idle sources on each lane, so that frames may be tentative.

| Run | Result |
|---|---|
| `local --partitions --sources 1800 --rate 10000`, seed 61001, with kills, pauses, cuts, rolling restarts and a kill of all | Passed. After the kill of all, alerts were up to 32 s late, of which 30 s are the wait for sources |
| The same on five nodes in three zones, seed 61002, with an old disk and lost packets | Passed, with 953 moves of sources |
| `bench --profile churn`, 1,600 sources, while nodes are killed, restarted and added | Every verdict right |
| The second check: applications killed in a failover, with this emitter and with that of 8f41992a; suspended hosts; untagged hand-offs over a slow link | All four passed. The last two first could not start, by a wrong path in the harness |
| Twelve rules with look-ups and six without, under races, drops, late events, silent and retired sources, edits, suspensions and kills. The oracle does the look-ups itself, and gives the result to `check` | No false or missed violation in 115,000 events, in three runs |
| In one of those, a backtest after every node was killed | Exactly the 58,429 stored violations |
| The upgrade from 8f41992a under load | **Failed**, see below. It recovered, and nothing was lost or false |
| Late news after an edit; a backtest of a sampled feed | [N1200](bugs/N1200-stopped-text-is-not-withdrawn.md) and [N1202](bugs/N1202-backtest-misses-sampling.md). Both were found by reading, and no random run met them |

**The upgrade** gave 14 needless `late` verdicts. A source that posts promises with no `error_ms` was exact under 8f41992a, and has 50 ms now. So the bounds of its first events after the upgrade reach into time that was judged by its old promise.
They are accepted, and are also a gap of that second. A control that stated `error_ms=50` throughout passed. That was [N1360](bugs/N1360-upgrade-makes-a-poster-late.md).

Teams under load, and Kafka's new formats, were only read.

### Changed tests, as that tester read them

| Change | As strict as before? |
|---|---|
| `SlowAnswersTest`, `RacingShards`, `WallClockAgesTest`, and the simulator's oracle for windows | Stricter |
| `CostOfRacesTest` | Yes. The earlier test stays, beside a harder one |
| `SourceMovesTest` | Yes. It now asserts its own premise |
| `FakeLane` | Yes for ordinary frames. A tentative record that comes again is compared in all but its bounds, which the lane does not use |
| `BatchMatcherTest`, `BusyTotalsTest`, and `BalancerTest`'s fast growth | They follow the product: an order that is gone, other keys, and a load that scales with the limit on rows. The remaining assertions are unchanged in kind |
| The simulator's oracle for look-ups | Other rules lose nothing. Those with look-ups need give only suspects from about their first loss or gap on, so needless doubt after it cannot show |
| `History.timeByGuessNs` | No. It dates more events by the guess, though only a newcomer's, between a guess and its first contact |
| `Guesses` | **No.** It allows a `clock` gap in three more cases. Each goes by which faults struck in the last 30 s, and not by whether they touched that node or its round trips. This can hide needless doubt, but no false violation |
| `GrowthTest` | **In part.** It has three more checks, but the first seconds after every copy is live are no longer counted, and it picks another victim |
| Every third seed of the simulator is crowded | **No.** That includes 118 of the 309 seeds that were kept in `seeds.csv`, which now take another course. Zones and look-ups got ranges of their own |

## Teams, longer timers, upgrades and Kafka's formats

A model tester who wrote none of the code recorded what clients sent and got back, on three node processes. Its scripts are not in this repository, and share no checking code with the product.

| Scenario | Clients | Faults |
|---|---|---|
| Teams | Twelve bridges with exact times, two of which straggle, at 4,000 events/s. Three teams lengthen timers, edit, roll back, suspend, mute and overstep a quota | Kills of the leader, of the verdict log's primary and of all nodes; a pause; an empty disk |
| Upgrade | The same, with bounds of 20 ms | Stops and kills into the next level and back. The leader is killed during `finalize` |
| Formats | Avro, Protobuf, JSON and Debezium's envelopes, with repeats and new schemas, through a real broker and a mock registry | Kills of nodes, `kafka` and `kafka-alerts`; a paused command; outages of the registry |
| Timers | A longer timer meets a rollback, a suspension, a ninth lengthening, a drop, a late event and a backtest | Two kills, one with an empty disk |
| Retries | Posts with refused lines, each answered twice | Kills during edits |
| Hooks | Applications that emit from shutdown hooks | Pauses |

They found [N1470](bugs/N1470-virtual-hook-is-late.md), [N1471](bugs/N1471-inspect-shows-the-old-deadline.md) and [N1472](bugs/N1472-takeover-never-ends.md). These runs failed for other causes:

| Run | Cause |
|---|---|
| Formats: totals were in doubt | The test. It wrote heartbeats before the command's first start, which is a documented gap. It now passes `--fresh` at that start |
| Upgrade: 43 suspects where it wanted violations | The test. It allowed a deadline 20 ms, where [semantics](../docs/reference/semantics.md#races) rounds that up to a power of two. Of the timeouts that were measured, suspects ended at a margin of 54.5 ms, and violations began at 55.5 |
| Upgrade: not ready within 120 s of a restart | Probably too little CPU: two clusters and a build shared three cores. A run on one core showed the same, with shards that kept moving. It stayed 55 s behind |

In that last run the compilers had taken 20 of a node's 46 CPU-seconds, and its shards 6. A lane that had failed over ran 50 s ahead of the others, since a new primary first lets 8 MiB in.

After the three fixes, each ran once on d136128c, on four or eight cores of its own. All passed.

| Run | Size | Latest alert |
|---|---|---|
| Teams; upgrade | 507,624 and 462,587 events, with 14,725 and 14,446 verdicts | Not timed |
| Formats | 84,435 counted records, and 36,000 repeats | Not timed |
| Timers, retries, hooks, the takeover of N1472, and `bench` at 100,000 events/s with restarts | | Not timed |
| `local --partitions --sources 1800 --rate 10000 --seed 61001 --seconds 180` | 2.0 million events, 5 faults | 64 s, after `LOST_IN_OUTAGE` |
| The same, with the faults of the runs that found N1205 and N1206 | 1.9 million events, 11 faults | 27 s, after `KILL_ALL` |
| The second check: restarts and drains; overlapping faults | 692,110 and 686,486 events | 42 and 80 s. In both, every node was down for a time |

The earlier runs' faults are `--faults KILL,PAUSE,ISOLATE,KILL_ALL,UNREACHABLE,ONE_WAY,ROLLING_RESTART,CLIENTS_WITH_MINORITY`. The seed alone draws others.
The run with too few open files, which [still fails](bugs/N1204-full-node-forgets-a-new-source.md), was not repeated.
