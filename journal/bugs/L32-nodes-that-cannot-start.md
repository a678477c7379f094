# L32: a node, or a whole cluster, could not start again

State: fixed

**Found by** a model that tested disks on real processes, and one that followed up suspicions from reading.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| On a `noexec` disk the first spill stopped both twins, at every start | RocksDB's library was unpacked there, and only when first needed | If it cannot be loaded from there, the temporary folder is tried. If neither will do, the node logs what to set, and refuses events when memory is full | `ColdPagesTest` |
| With `state` a link, every start saw an empty disk | `Files.walk` follows no link | The link is resolved. One further down is refused, since its disk's room would not be watched | `FileDiskTest` |
| One flipped bit in a checkpoint's length exhausted the heap | The length was allocated before any checksum had covered it | A chunk of over 1 MiB is checked a block at a time first | `SmallHeapsTest` |
| With 28 lanes, nodes ran out of heap as they started | Every log read its newest 32 MiB at once | Headers are found a block at a time, and only the tail's entries are read | `SmallHeapsTest` |
| A newer release's checkpoint was passed over and deleted, or left the cluster waiting in silence | It threw what damage throws | `NewerFormatException` stops the node and says why | `EngineCasesTest` |

**Cost.** A large chunk is read twice. No format changed.

**A wrong guess.** I first asked whether a file in each folder was executable, so as to warn at the start. On the test machine that said yes on a
`noexec` disk, and only the run on real processes showed it.

**Left.** A newer checkpoint is found when its copy loads it, a moment after the node has started, so the exit status is 3 and not 2. A release that changes
a part of a snapshot must raise the snapshot's version too, since only that and the header's are told from damage.
