# Where the seconds went after a kill

## The problem

At [the whole load](tallyfin-whole.md), alert p99 after a kill was 2 to 15 s, where the aim is 2. Half of the cold starts on a slow host stayed 6 s behind. The nodes used only about 7 of their 9 cores meanwhile.

## Method

Four nodes had one pinned core each and 16 GiB, and were told that they had three cores, so that they made the same 8 lanes and 6 ranges. The load had five cores. The virtual machine's other cores were busy.
Each second, a script noted each node's CPU by kind of thread, and each copy's lag. Every figure is one run. All runs that ended had every verdict right.

A third of the load did not show the fault in the first 20 s after the kill. So one series has a third of the events, and the other has all the sources.

| Series | Events a second | Sources | Open files a node |
|---|---|---|---|
| *Events* | 550,000 to 800,000 | 12,000 | 7,500 |
| *Sources* | 120,000 | 40,000 | 20,000 |

## Causes

| Cause | How it showed | Change | Gain |
|---|---|---|---|
| **The scout.** While a lane's sources reconnect, every type is overdue. So one twin of each range scouted, and each copy that had lost its twin. It can prove next to nothing then, and costs several times what the sieve does. It went on until its engine had caught up, and so kept that from happening. Lanes then held sources back, which made them overdue again | The copies that stuck were always the chosen twins. Scouts had 38% of the shards' samples after a kill, and 41% in a cold start | A stall of under 5 s is scouted only while no leading copy has a backlog, and not in the 5 s after a failover | With the next change, in *sources*: p99 by 5 s was 4.1, 1.0 and 1.1 s. Two runs before had 2.8, 8.3, 7.0, 10.8 and 4.1, 6.5, 6.8 |
| **Reading heads.** Each new copy of a lane read 5,000 sources with 23 named fields each, in code that had never run. A backup also does that once a minute | A third of the logs' samples in the failover | The sources are stored without names, by the code that messages keep compiled | 9 samples of 20 ms for three lanes, against 44 for four |
| **A merge.** Three nodes want five ranges and not six, and since ranges may have 64M rows, all counted as small. The merge began 12 s after the kill, and put two of three rebuilds off by 26 and 34 s | The controller's log | Nodes that are down count for the number of ranges. Until their copies are rebuilt, nothing is merged, and no backup is moved | With the two above, in *events* at 550,000: p99 1.9 s, against 8.9. Two copies after 38 s, against over 55 |
| **First touches of the heap.** A backlog survives collections, so the collector copies it into memory that was never used. Here that costs 2.5 to 3.5 ms for each MiB, in a pause. Each pause lengthens the backlog, and one of 0.8 s looks like a dead node | Copying 90 MiB took 253 ms, and later 60 MiB took 11 | `HeapWarmUp` has the system back the heap, in the background | By itself, in a cold start at 750,000, 25 s after the nodes' start: pauses took 1.0 s in all, against 10.1, and at most 85 ms, against 835. p99 by 5 s was 2.8, 3.1, 1.2, 1.3, 1.0, against 3.2, 2.9, 4.6, 6.3, 11.6 |

At the whole load, three runs before and three after these changes, alternately, had a p99 of 37.7, 27.5 and 14.7 s, and of 2.3, 14.0 and 2.1 s. In the run with 14 s the machine waited 109 s for its host, and all copies were equally behind.
The later commit had other changes too.

`stragglers` did not suffer from the scout's new limit. At 350,000 events/s from 4,000 sources, alerts that no overdue source could change had a p99 of 7.7 s before, and 5.3 s after all changes. The aim is 2.

## When the surviving twin is behind

A twin that has given way can be 20 s behind when its leader dies. Lanes then hold sources back for it, so every other range is over 5 s late too. By [the old rule](giving-way.md) their redundant copies then stopped giving way,
and took CPU from the one copy that everything waited for. That copy even rested a third of the time once its rebuild began.

Now all redundant copies give way to an only copy for 30 s, and it does not rest. Fetching a state and starting a checkpoint give way too. No source is moved between lanes while copies are missing: in one run that
seemed to put a node over its connections, and a lane went back and forth.

| Run | p99 by 5 s from the kill, before | After |
|---|---|---|
| 750,000 events/s. One node is stopped for 11 s, and another is killed a second later | 3.2, 4.5, 12.5, 18.7, 20.7, 23.7, 26.6, 28.6 | 2.2, 7.9, 13.9, 15.1, 13.8, 11.5, 7.4, 4.9. This also had other changes to backlogs and cost, and another layout |
| 950,000, near what three nodes carry, killed soon after a cold start. *After* has only fetches, checkpoints and the feeds' catching up giving way | Both runs rose to about 30 s, and were cut off | One had 3.1 s at worst, but its twins were only 4 s behind. The other peaked at 10 s, and was falling |
| 800,000, killed in calm, with the same part of the change | p99 1.5 s, and two copies after 41 s | 2.9 and 2.2 s, and two copies after 53 and 56 s |

So the evidence is weak: it seems to prevent a collapse, showed no gain with CPU to spare, and slows the rebuild. The feeds' part was left out, since it can delay a subscriber that alerts wait for behind one that they do not.

## What a failover takes now

Traced in a sample of the emitters, with 24,000 sources. The latest alert was 2.4 s late.

| Seconds after the kill | |
|---|---|
| 0.35 | The backup finds no process |
| 0.7 | A new pair has the head, the controller has agreed, and sources that stand by are told |
| 0.9 to 1.1 | Those have been welcomed, and have sent what they had |
| 1.65 | So has the last source without a standby. The load's processes, which open thousands of sockets each, set this time |

An event was already up to 0.6 s old when its lane stopped, and its alert takes another 0.15 s.

## What an alert waits for in calm

| Wait | ms |
|---|---|
| The promise of every source of a crowded lane, which each sends twice a second | 500 |
| The lane's next entry | 0 to 100 |
| Its commit, and the feed's tick | 40, or 140 if the commit takes longer |
| The shard's turn, the verdict log, and the subscriber's next answer | About 100, as the rest of the median |

So the median is about 0.7 s, and most periods have a p99 of 0.85 to 0.95 s. Only more frames would take much off that.

When busy loops came to visit their sockets every 15 ms, the median rose to 0.8 s. A commit is three tasks in a row, and each waited for a visit. A task now wakes the loop: 685 ms against 810, in one pair of runs
at 30,000 events/s from 8,000 sources, on shared cores. Its cost at the whole load was not timed. My first guess was the twins' alternate ticks, but without them the median was the same.

## What did not pay

| Trial | Result |
|---|---|
| `AlwaysPreTouch`, with the whole heap from the start | The load could begin after 29 s and not 15, and the compiler's warm-up then ran into it. The cold start was no better |

**Wrong guesses.** That emitters walked all of `/proc/net/tcp` for each try at the dead node: they look only once connected. That wide error bounds held the stuck copies: races were 3% of their samples.
That the rebuild was the trouble: it starts 19 s after the kill, when the harm was done.

## What is left

- A cold start still has a p99 of about 3 s for 10 s on one core. In its first 8 s a node compiles 570 methods, of which 146 for the second time. The warm-up does not reach the lanes' code.
- About one period in four still has a p99 of 1.2 to 1.4 s. Some fall on pauses of 0.1 s in the load, and one on the first deadlines. Not traced.
- A host that starves the machine can still leave all copies 5 s behind after a kill. Error bounds were then 113 ms, and not 3.
- Room for standbys goes to the lanes that ask first, so one lane may have nearly all of its sources standing by, and another none.
