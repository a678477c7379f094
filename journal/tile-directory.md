# One directory for all tiles, so that a row is written once

## The problem

`long-lived` fell behind with most of its cores idle ([N6701](bugs/N6701-new-copies-with-tiles-slow-busy-nodes.md)). Two nodes at a quarter of its load wrote 180 MB/s and read 350, and the slowest alerts waited for the disk.

Each tile had its own index, so a key asked every tile that might have it. To keep those few, eight layers of tiles were folded into one, again and again. A row was so written three or four times, and twice each time if it had a deadline.

## What is built

One directory for each family names the tile of every row. Tiles are folded only if they are small, or many of their rows have left. Rows with deadlines are listed by due time, and no longer stored twice.
