# One checked load under every measurement

The work on backlogs, state on disk and cliffs needed four measurements: the highest rate, recovery from a pause, old keys, and the cost of many shapes of rule.
Three had been taken with scripts outside the project. The one for shapes counted verdicts and did not check them.

Nothing here is a result. The tools were tried at a few thousand events a second on a crowded machine.

## Shapes

| Option | For | Against |
|---|---|---|
| Keep a separate generator, and add a check to it | Little to write | A second subscriber, a second ending, and a second chance of [N1060](bugs/N1060-alert-missing-after-a-kill.md)'s fault |
| **A second kind of player in `bench`** | `Expectations`, `Ending` and the meters are shared. `capacity`, `stall` and `summary` take `--shape` as they are | `bench` grows by about 1,200 lines |

Broken stories are apart from the healthy ones: they have their own keys, and steps 400 ms apart. So each must be a violation through any way in, however closely healthy steps race.
The earlier generator left one healthy story in 10,000 unfinished, which gave the shapes without deadlines no alert at all. `per-all` has one more line for the same reason.

A shape's player does not make up more than 100 ms of lost time, unlike Tallyfin's. A burst would break limits such as 20 purchases in 500 ms, and those true alerts would count as false.
So latency leaves out the load's own stalls. `capacity` refuses a rate of which under 97% was offered. The number of clients grows with the rate, so the busiest stays at about 45 events in 10 s.

**What failed.** Posts first stated a delay of 1.5 s. Cold nodes on a crowded machine took longer, so posts were refused as late, and both runs failed. They now make promises, and a slow cluster is only a wait.
Their times still have bounds of 50 ms, which is the suspected cause of their cost. Posts with a stated delay, single posts and OTLP's Protobuf are not timed.

`look-up` first failed through posts, with 1,906 inconclusive verdicts. Posts have no tags, and a quarter of its events come within 100 ms of their match, so that doubt is right.
Longer pauses would have hidden its cost. The check now allows that doubt on healthy stories in those cells, and the table shows how many there were.

The broker's CPU is not counted, since a user of that way has one already. The relay's is.

## The highest rate

A ramp on one cluster would be quicker than a fresh cluster for each rate. But state grows for 210 s at each step, and a step that fails leaves a backlog for the next.
One run steers each step of the search, and only the last rate is run three times. If a repeat fails, the search goes on below it. So noise can only lower the result.
A false or missing alert ends the search, unless the load itself was over 8 s late and may have missed deadlines.

## Old keys

A hold's last step could have been put off at random, which is what really happens. But the load would then have to remember every open hold, and in a short run few would be old.
Instead a `review` names any hold that is over 30 s old, and must carry its amount. The load keeps only a count for each second, and every review is a test of a cold row: a lost one fails as "never held", and a damaged one by its amount.

The page cache is emptied with `posix_fadvise` on the nodes' own files. Dropping all caches would disturb everything else on the machine, and a memory cgroup needs rights that a container lacks. A page that is read twice within 250 ms can still hit.

`pile-up` gave nodes 1,300 MiB, which leaves 268 MiB for rows that need about 3,100. That run is now `pile-up-tenth`. With 2 GiB they have 717 MiB. These sums use 62 bytes an instance, so they must be done again if rows or the budget change.
