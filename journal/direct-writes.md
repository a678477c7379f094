# Logs and checkpoints go past the page cache

## The problem

With the shards' cost cut, the disk's threads were among the larger items in a node: 180 ns an event at 1M events/s, and 380 at
200,000. Nearly all of it was the kernel's. It gave each 4 KiB of a log a page and a buffer head, copied the bytes in, wrote them out at
the sync, and freed it all when the file was deleted. Nobody had read those pages meanwhile.

## Options

A C program wrote and synced one size of block again and again on ext4, in a virtual machine, and deleted the file at the end. The figure is the
writing thread's CPU for each block, in µs, in two runs.

| | 512 KiB | 2 MiB |
|---|---|---|
| Appended through the cache, as before | 840; 675 | 1,742; 1,646 |
| Over an old file, through the cache | 424; 324 | 711; 547 |
| Appended with `O_DIRECT` | 357; 349 | 245; 402 |
| The same after `fallocate` | 285; 312 | 314; 387 |
| Over an old file with `O_DIRECT` | 244; 319 | 433; 484 |
| **Appended with `O_DIRECT`, the ragged ends through the cache** | 347; 381 | 531; 609 |

The plan had been to reuse log files. An earlier trial had found that `O_DIRECT` added little to that, and we had read this as
"`O_DIRECT` gains little". But either one removes the same cost, the new pages, and writing directly is better in every other way:

- An old record can never pass for a new one, since there are none. No format changes, and recovery still ends at the end of the file.
- It helps from the first second. Files can be reused only once the log has been trimmed, and not while it grows, as under overload.
- Checkpoints gain too, with no code of their own.

Only whole blocks can be written directly. Padding each entry would save one small write a sync, but it would change the format. With the ends in the
cache a file has the same bytes as before, so nothing above `server.disk` knows.

## What it costs

A shard that is over 12 MiB of log behind, or a restarted node, now reads from the device what it might have found in memory. The scrub, for
the same reason, now checks the device and not the cache. File systems with blocks over 4 KiB, or without `O_DIRECT`, write as before.

## What it gained

On an idle machine, at 1M events/s on four nodes, the disk's threads went from 178 and 181 ns an event to 124, 111 and 116. That includes
[fewer and larger entries](node-cost.md), which came in the same run. The floor is one sync a tick for each copy, about 30 ns, plus the verdict log's.
