# Twins that stay behind

## The problem

A twin that lags harms nothing until its partner is lost. On six machines at full load, one was 12 s behind at a kill, and
the cluster had not caught up 65 s later. On one machine at three quarters of its CPU, two runs of three ended under
backpressure with a quarter of the cores idle. The balancer saw the lag, and made things worse in five ways.

| It | Now |
|---|---|
| Stopped all moves once a tenth of the copies lagged, which one slow node is enough for | A copy that stays behind is moved regardless, and starts from its twin's state |
| Costed a range by the twin that used less CPU, which is the starved one | A twin that lags is passed over |
| Took every busy range for overwhelmed under backpressure, when all copies are behind the clock | Only lag beyond the best copy's counts |
| Put both halves of a hot shard beside it, on nodes that then ran its work twice | The old copy counts where both do not fit |
| Gave a rebuilding copy the same share of a core as the live ones | It works an eighth of the time while a live copy is short of CPU |

## Options

| Option | |
|---|---|
| A lower thread priority for new copies | Not built. Without privileges it cannot be raised again |
| Slow the transfer of state | Not built. Each second of it adds a second of replay |
| Every trailing twin gives way | Not built. It would free up to 39% of the CPU, but a lagging copy makes the lanes route their logs again |
| Drop the lagging copy at once | Not built. It is the second copy until the new one is live |
| A handicap alone for the slow node | Built first. The node looked idle once relieved, and was given shards back four times in 70 s. It now also takes none for a minute, or for much longer after a second time |
| 2.5 s of lag before a move | Built first. A copy that hovered there was never moved. At 1.5 s, a run with stragglers made no needless move |

## Results

No run had a false verdict. Each row is one run, on a shared host whose speed varied, as the cost shows. So the rows rank
little more than collapse against none.

Six one-core nodes, `bench --rate 550000 --sources 3000`. After 25 s a busy loop takes 45% of each core, and 78% or 80% of one.
At 65 s the twin of the copy that lags most is killed.

| Version | Taken of the slow core | CPU-s per million | Latest alert | At the end of the load |
|---|---|---|---|---|
| Before | 78% | 3.4 | 58 s | Over 30 s behind; emitters overflowed |
| Moves and giving way | 78% | 4.8 | 5.7 s | 1.1 s |
| With a copy's own lag | 78% | 3.3 | 4.6 s | 1.0 s. No copy lagged for long enough to be moved |
| With the placing of halves | 80% | 4.4 | 12.0 s | 11 s. The slow node held a last copy, and took 35 s to send its state |
| With a last copy's neighbours moving | 80% | 5.0 | 13.3 s | 9.6 s. It fell behind before the kill, as below |

In the first three rows the logs had two copies again within 28 s of the kill. That has not been timed at full size.

Four two-core nodes with `-XX:TieredStopAtLevel=1`, as a slow machine, and `bench --rate 880000 --sources 1000`, with no fault:

| Version | CPU-s per million | Alert p99 |
|---|---|---|
| Before | 7.3 | 10.1 s |
| With moves, giving way and own lag | 7.3 | 8.9 s |
| With the placing of halves | 8.3 | 2.6 s |

We had expected moves to be the cure here. The logs showed two nodes at 199% and two at 110%, from the first split on.

## What still fails

A split on nodes that have no CPU to spare, for a reason that the balancer cannot see, starves the shard that is being split.
Its halves do not give way, since they may be the cure, and neither is moved, since neither has a live twin. That was the
last row of the first table. Try next: halves of a split by size give way to their parent, and stuck halves are placed again.

## A cold start

Three two-core nodes given 1M events/s at once spent 14 of their first 52 CPU-seconds in the compilers, and the shards a
fifth of their time in the kernel, probably on first touches of memory. Alerts were up to 2.7 s late. In another run, three
early splits by size on such nodes made it 7.9 s. We changed nothing. Putting those splits off until the compilers are done,
or a cache of compiled profiles for nodes, are the things to try.
