# N1060: one alert never came, in a run of the whole load with a node killed

State: open

**Found by** `KILL_AFTER=57 CORES=3 bench/summary --rate 2000000 --sources 40000 --warmup 40 --seconds 17`, on `c15f38d` with a lower forecast in the balancer, and G1 in the load. Of six such runs two ended, and the other was right.

**How it shows.** `bench` failed with one missing alert, and no false or inconclusive verdict. Nothing was refused. The kill came about 45 s into the load. After it alerts were up to 7.9 s late, events waited up to 5.2 s to be accepted,
and copies were being rebuilt as the run ended. The load was up to 927 ms behind its own plan.

A later run, of `4f77853` with seed 20556, ended with 14 missing.

**Likely cause.** A copy that does not answer `status` within 1.5 s is shown as `busy`. If its range has no other copy, the rules' lags leave that range out, and say `partial`. `bench` ignored that, took the run as judged,
and counted the range's late alerts as missing. After a kill, half of the ranges have one copy.

| Evidence | |
|---|---|
| Four nodes at 20,000 events/s, one killed, and another's shards held for 9 s as the load ended | The old `bench` reported 3, 1 and 2 missing, and all six were stored afterwards. The fixed one waited 11 s, and reported none |
| The run with 14 missing | At least six of its ten load processes read "judged to the end" with `partial` |
| Eleven kills at 2M events/s with the fix, two of them with seed 20556 | None missing. In seven, p99 was 7 to 38 s |
| Wrong guesses | A late load: 16,922 alerts with the load paused again and again, and none wrong. A subscriber that skips a batch as it reconnects: not seen, nor found by reading |

**Fix.** `Progress` gives no judged time while a rule is `partial`, and `status` reads its time before its lags. A model that did not write the first change reviewed it. The check is as strict: an absent alert is still missing
once every range answers, and a cluster that never does fails the run as unfinished.

**Why it stays open.** Those 15 alerts were never seen. The one that was looked up was not stored yet, while the cluster was 18 s behind. Eleven clean runs cannot rule out a fault that showed only twice.

**Test.** `EndingTest` covers the fault in `bench`. Any alert that is missing from now on is a lost one.

## Eighteen more kills

Each ran on a 32-core virtual machine with nothing else, at 2M events/s from 40,000 sources. `bench` waits until every range is judged to the end, so a missing alert would have been a lost one.

| Runs | Commits | Missing, false or inconclusive | Alerts' p99 | Latest alert |
|---|---|---|---|---|
| 12, with `--seconds 17` and seed 1 | Six of 18d8358e, and six of c2b6f055, which only raises the level | 0 | 2.8 to 28 s | 60.06 s once, and otherwise within 29 s |
| 6, with `--seconds 30` and new seeds | Three of 18d8358e, and three of 42ad67bd | 0 | 1.5 to 41 s | 41 s |

The three runs with a p99 over 20 s, and the two at 14 and 16 s, were those in which the machine waited longest for its host, or nearly: 19 to 186 s of CPU time.

**One alert came 60.06 s late,** in a run of 18d8358e whose p99 was 7.4 s. The lag in `status` passed 60 s too, so something in the cluster stood still from about when the load ended. Under the old ending of `bench`, that run could have counted it as missing.
So this may be the first sighting's cause, and then no alert was lost. The wait was not found. By reading it is not in `bench` or in an emitter's close, and no 60 s constant of the cluster holds a frontier.
One guess is TCP's `TIME_WAIT`, since 80,000 sockets enter it as the sources close. A run with the port range cut to 2,100 did not show it, and nor did six small runs with a late kill.
`bench/summary` now prints what the cluster waits for once an alert is 30 s late.

## A search for the 60 s wait

It was not found. This is what was ruled out.

| Suspect | Why not |
|---|---|
| The publisher, the relay and the verdict log's readers | The relay asks again within 4 s, and at once after a failover. None of them shows as lag in `status`, which passed 60 s too |
| A twin that rests, the scout, `LossWaits`, a copy that mends itself | Each ends within 10 s, or needs a twin that is getting on |
| The clock's constants of a minute | They review an election or a wall clock. Only an unconfirmed leap holds a frontier, and any other node's reading ends that |
| A source that never closes | It holds its types for 30 s, once. To make that twice it must be heard in between, and then its close is taken |
| `TIME_WAIT` | Emitters with many sockets bind odd ports on 250 loopback addresses, so nodes keep the even ones for `connect` |
| The protocols, as the simulator runs them | 13,300 runs of four nodes and 24 sources with a kill. All sources closed 0 to 14 s later, amid moves between lanes, resets, stalled connections, full nodes, slow links and pauses. Every alert came, the latest within 21 s, and all that were looked at of those over 14 s had a second node paused |

**What the simulator lacks** is the kernel. After a kill at this load each node is at its 20,000 open files, and its queue of new connections may overflow. A client then takes a connection for established that the node has dropped, and resends ever more rarely.
An emitter waits 12 to 24 s on such a connection, and 24 to 48 s on the next. While a node turns sources away, their silence is not counted, so the 30 s would not end that wait. This fits the length, but is a guess.
