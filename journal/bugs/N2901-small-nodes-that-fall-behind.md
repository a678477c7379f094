# N2901: small nodes that fell behind ran out of heap, and `pile-up` does not finish

State: partly fixed

**Found by** a tester, which is a model, with `finds/pressure/falling_behind_fills_the_heap.py`.

**How it showed.** Three nodes of 512m got `bench --profile pile-up` at 250,000 events/s. Backpressure started, and they still died, 16 times in 130 s. `bench/targets pile-up` stopped alerting in six runs of six.

| Cause | Fix |
|---|---|
| Every copy's sieve kept the arrays of its largest pass, though copies take large windows in turn | They are dropped after a large window, like the others |
| A copy that is out of memory takes no input, and only input made its rings go to disk | `Engine.makeRoom` moves them in each pause |
| The heap's shares and one large window left nothing for what does not grow with the memory | A node with `--memory` gets 64 MiB more heap. That comes out of the 512 MiB that rows already leave free |

**The wrong guess** was that the first cause was all of it. With it mended, nodes died 6, 0 and 4 times in three runs, the second of which was cut at 125 s and starved of CPU. Two dumps had about 120 MiB live in 128:

| About | What |
|---|---|
| 45 MiB | The one large window. Its limit is 32, but events that the sieve hands on cost more than their weight |
| 25 MiB | Batches, within their shares |
| 13 MiB | Libraries and threads |
| 12 MiB | The routers' buffers |
| 3 to 11 MiB | Entries being written, and emitters' half-read frames |

With a heap of 192 MiB no node died in one run of 330 s, on four busy cores.

**Not used.** Smaller shares would lower the limit for crowds, and so give gaps where there were none.

**Test.** `HeapOfPassesTest` covers the first two causes, and the script the third.

**Cost.** A small node can take 64 MiB more. In that run the three took 1,688 MiB together, which is over their `--memory`.

**Left.**

- That run had not caught up when it was cut off, so its verdicts were not checked. Nor were those of `bench/targets pile-up`, which kept alerting with the first two fixes, but was 317 s behind at its time limit. It has not been run with the third.
- A node without `--memory` does not get the 64 MiB, since the launcher does not know its container's size.
