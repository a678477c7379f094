# Bounds that did not add up

## The problem

Every queue of a shard had a bound, and nodes still died of a full heap: after outages in the fault check, under overload on 128
one-core machines, and in a pile-up run on six machines with `--memory 3800m`. No verdict was wrong, but a node that dies while the
cluster is behind puts it further behind. Each time, all the copies on a node were behind at once.

The pile-up run's collector log showed 430 MB live in steady state and 935 MB of 952 at the end, with 47 regions of large arrays.
Once it had caught up, a neighbour held 230 MB. So nothing leaked: catching up itself took the memory.

## Reproducing it

Three nodes with `--memory 2500m --shards 24` (16 copies each, and a heap of 625 MB) on four cores, under
`bench --rate 600000 --sources 4000 --seconds 60`. All three get SIGSTOP for 12 s.

| Build | Runs | Nodes that died | Full collections | Most heap left after a collection |
|---|---|---|---|---|
| Before | 1 | 3 | 28 | 622 MB |
| Smaller shares, and windows sized by them | 2 | 0 | 1, 5 | 627 MB |
| and pages on disk counted in a window, with smaller pages | 2 | 0 | 0 | 468, 551 MB |

## The two causes

**The shares.** Inboxes, lanes' windows and unwritten spills could each take 5/64 of the node's memory, and the feeds' queues 2/64. The
heap is 16/64. Each copy also sorted windows of 32,768 events or more, however many copies there were. Those four of a copy now come
to 10/64 together.

**The window.** A heap dump after the first fix still had one window of over 262,144 events. A window's end was chosen by counting the
pages that *end* in it, and then narrowed by counting batches in memory. After an outage each source sends its whole backlog, so every
spilled run spans the whole stretch, and the window took a page from each of some hundreds of runs. It is now narrowed after its pages
are loaded, counting them too.

## Wrong guesses

- That adding up the shares had found it. The first fix stopped the deaths in two runs, with the heap still full. Only the collector's
  log showed that it was luck.
- That long collections explained the one-second silences of whole nodes on separate machines, since heaps there had grown to 7 GB
  with 1.3 GB live. With logging on, the longest pause in 100 s on six nodes was 86 ms, and the silences went on. Their cause is unknown.

## Left

A page of every run is still in memory while a backlog is read, which is about 2% of the backlog. A second merge pass would bound that.
`RowPage` objects take 80 bytes of heap for each 4 KiB of rows, also of rows on disk: 100 MB at 80M instances a node.
