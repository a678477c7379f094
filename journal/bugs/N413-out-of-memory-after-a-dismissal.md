# N413: a shard that was full of doubt at times stayed so after a dismissal

State: open

**Found by** a rerun of the script of [L7](L7-large-parents.md), on real nodes of 512 MB whose cores were shared.

**How it showed.** The `close` of an account with 400,000 holds was dropped. A minute later `gaps dismiss --all` was run. Three minutes after that a shard was still `out of memory`, and no new event was checked. No node died.
That happened in two runs of three, on two builds.

**Cause.** Not traced. Doubt does not go to disk, as [H2](H2-full-of-doubt.md) says, so these nodes are too small for it. Whether the dismissal came before the shard had reached the drop, or did not free enough, is not known.

**Test.** None.
