# Log files, exactly once

`slicewatch agent --tail` follows files. `docs/log-files.md` says what it promises.

## One relayed log for an agent

It uses the way into a lane that Kafka's bridge has: a batch is taken only if it starts where the last one
ended.

| Option | For | Against |
|---|---|---|
| A relayed log for each file, with the byte offset as its position | No local state. | Five requests a second for each idle file. The cluster cannot know of a file that is new, so it would pass the time of its first lines. A deleted file is a source that never closes. |
| **One for the agent** | One promise covers the listing, and so new files too. | The offsets are local. |

The agent writes the offsets for a batch before it sends it, under a random number that the batch carries
as its bookmark. After a kill the cluster's position and bookmark choose among the saved ones. With none
that fits, it starts at the files' ends, after a gap. Nothing is synced: offsets from before the host's
restart are not trusted, since the files themselves may have lost lines.

## Telling files apart

A file is known by its inode, its first 256 bytes, and the 256 before the offset, which each read fetches
again in the same call. So a reused inode, or a file that was emptied and has grown again, is never read
from its middle.

- A new file that is the start of a followed one is a copy, and is passed over. One that fits the mark of an
  emptied file goes on from that mark.
- A truncation is always a gap, since lines between the copy and the truncation are in no file.
- An emptied file has no bytes to tell a second truncation by. So its next change is a gap too. The fault
  test found this, and that a reused inode may hold a copy.

## Order

Processes that share a file write it in no certain order, so lines are in order only by their times, unless
`--one-producer` says otherwise.

## Measured

In three runs of `examples/logs`, the last at `c961117a`, all 230, all 187 and all 225 planted bugs were violations, and no violation or suspect was false.

`bench/tail RATE 20` pins the agent to one core of a machine of 32 AMD EPYC cores, and gives the rest to three nodes and the writer. Lines have about 140 bytes, in four files, and every line is an event.
After 15 s of warm-up and 20 s at the rate, it pauses the agent three times for a backlog of 10 s, and times each until its last alert. Each row is one run. None missed a violation or had a false one.

| Commit | Lines/s | Alert's delay once due, p50 and p99 | Backlogs, thousands of lines/s | Lines for a second of the agent's CPU |
|---|---|---|---|---|
| `55a4f075`: one batch at a time | 200,000 | 0.42 and 0.59 s | 266, 258, 289 | 626,000 |
| `c308c369`: reads the next batch while one is in flight | 200,000 | 0.44 and 0.59 s | 267, 273, 281 | 599,000 |
| `68e0b94c`: one batch at a time again | 200,000 | 0.41 and 0.56 s | 258, 291, 289 | 655,000 |
| `c308c369`, while the host withheld 68 CPU-seconds | 300,000 | 4.3 and 6.2 s: it fell behind | 184, 186, 227 | 478,000 |

Reading ahead was meant to raise the rate of a backlog. It showed no gain, and was removed. The agent's core is under half used at that rate, so the limit is elsewhere. It has not been profiled.
With the three nodes on two busy cores, backlogs went at 90,000 to 162,000 lines/s.

## Left

- A file that comes and goes wholly between two listings leaves no trace, and is no gap. The same goes for
  a file that has always been empty, and is written, truncated with no copy, and written again ([N6057](bugs/N6057-empty-log-file-is-written-and-emptied.md)).
- Compressed files are not read.
- Two files that start with the same whole lines, byte for byte, are taken for copies as far as they agree.
