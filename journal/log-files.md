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

## Left

- A file that comes and goes wholly between two listings leaves no trace, and is no gap. The same goes for
  lines that are written to a file that has always been empty, and are then truncated away.
- Compressed files are not read.
- Two files that start with the same whole lines, byte for byte, are taken for copies as far as they agree.
