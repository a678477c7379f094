# Forgetting sources

## The problem

Rows name a source in a few bits, through a table that all of a process's engines share. Every restart of an emitter, and
every numbered HTTP post with a new incarnation, added an entry for good. At 16,777,215 entries the engine stopped, and at
about 160 bytes each a node's heap would have been full before that. A client that starts a new incarnation for each of
1,000 posts a second gets there in under five hours.

## Options

None but the last was built.

| | Why not |
|---|---|
| More bits alone | The table still fills the heap |
| Count references from rows | Two random writes in each step, and nothing for inboxes, spilled input or the scout's trail |
| Mark and sweep | Each of those holders needs marking code, on its own thread, and so does each lane's record of whom it has told which names |
| A new table, to which each copy moves by loading its next checkpoint | Chosen. A snapshot already spells out just the sources that its rows name, and a restart already subscribes afresh |

Rows also got 28 bits for a source. States and triggers are limited to 1,024, so they had 4 bits to spare.

## What it costs

A copy is away for as long as it takes to load its checkpoint, once for each `--memory` / 8 KiB sources that have come
and gone: every two million on a node of 16 GiB. Its twin carries on. Twins checkpoint in different seconds, but nothing
else keeps two large ones from loading at once, which would delay their alerts by about a second.

The limit for a new table is set only once every copy has moved to it, and 30 s have passed. Our first sketch counted only
the sources that snapshots brought in. A node with more connected sources than spare room would then have reloaded at
every checkpoint, for ever.

Three real nodes of 600 MiB took 116,000 posts, each from a new source. One node's six copies moved to a new table before the
run ended, and all 117 verdicts named the right source.

The simulator's small nodes have room for 2 to 1,024 spare sources, so its seeds renew tables among their other faults.
