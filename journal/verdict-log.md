# The verdict log: each ID once, in bounded memory

## The problem

Both twins publish every verdict, a restarted shard publishes some again, and the scout publishes
some early. Readers must see each ID once, for 30 days: at 100 a second that is 260 million IDs, or
4 GB bare. The log must also fail over within 2 s, so a new primary cannot first load them.

## Options

Only the last was built. The others fell to the argument given.

| Option | Why not |
|---|---|
| A window of recent IDs | Nothing bounds how far back a replay goes. A node that was paused for an hour wakes and publishes |
| A watermark for each range and rule | Verdicts do not come in time order: the scout is early and a gap holds others back. Every shard also reports the same gap |
| All IDs in RocksDB | A second store that has to agree with the log across failovers, old disks and moves |
| Runs of the log, each known by the span of its verdicts' times | Chosen |

A repeat has the time of its original. So only the runs whose span covers that time can hold it, and
their IDs are read back from the log into a cache. The head keeps five numbers for each run of 65,536
verdicts. It is exact at any age, and in the usual case reads nothing.

Its weak case is one storm with more verdicts *of the same time* than the cache holds, which is 8
million at most. Every batch then reads runs from the disk. That stays correct, and is slow.
[An index](interrupting.md#in-the-log) now serves such a storm.

The first plan keyed runs on the time at which a verdict is *decided*. That differs between the scout
and the exact engine, and for a violation that a gap held back. The verdict's own time does not.

## Storms

This was the first round of work on them. [storms.md](storms.md) has the second, which overturned the last paragraph.

`journal/log/storm FOLDER PORT` closes an account with 500,000 holds on three local nodes, twice,
and then lists the million. The machine has 32 cores, and other work kept its load between 25 and 70.

| | First storm, to the last line of `alerts --follow` | Second | Listing a million |
|---|---|---|---|
| Pages of 512 KiB | 7.7 to 7.9 s | 5.1 to 7.9 s | 5.9 to 9.3 s |
| Pages of 2 MiB, JSON written in parallel | 3.5 to 3.8 s | 2.5 to 2.8 s | 2.5 to 3.3 s |

The log was never the limit: removing repeats took about 0.5 s of one core for a million published.
A page of 512 KiB held a single batch, and each page is a round trip through several threads.

In a second storm the first alert arrives after 0.6 s and the next 100,000 a second later. The shard
makes all the verdicts in one turn, and reads no confirmations meanwhile, so its window of 2 MiB stays
shut. The rest come at 350,000 a second. A wider window would overlap the two, but every verdict in
it stands in front of other rules' alerts, so it was left.

Followers are served from memory. At first they read from the log, and on a disk with syncs of 80 ms
a simulated storm held another rule's alert for 3 s, though it had been stored after 1.5.

Fetching the next page while the last is printed was tried too. A listing took 3.4 to 3.7 s with it
and 3.4 to 4.4 s without, at a load of 60 to 100, which shows no gain. It was dropped.
