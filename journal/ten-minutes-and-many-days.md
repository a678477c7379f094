# What ten minutes of backlog, and many days, do to the logs

Every constant, queue and timeout of the logs, the lanes' credit, the verdict log's room and the node's disk was read with these two questions. **This is by reading, but where a row names a bug.**

## Changed

| What | Assumed | See |
|---|---|---|
| The room of copies, spills, tiles and the controller | That lanes are small | [N7300](bugs/N7300-a-lost-nodes-copies-stop-events.md) |
| Free space, read twice a second | That little is written between readings. Writes are now taken off at once | The same |
| The verdicts' share | That what is not free stays so | [N7301](bugs/N7301-a-backlog-deletes-verdicts.md) |
| The start of a lane's term, as the shards' progress | That terms are young, and failovers rare | [N7302](bugs/N7302-lanes-refuse-with-room.md) |
| The 8 MiB after an outage | That credit which has reached the clock stays there | The same |
| The speed in `status` | That lag changes by seconds | [N7303](bugs/N7303-status-hides-a-backlog.md) |

## Unaffected

| What | Why |
|---|---|
| A failover's replay, and the tail | Heads come every 64 MiB or 128 entries, however long the log is |
| A lane's files | 60 GB are 1,900 files. Idle ones are closed |
| Scrubs | Their pause grows with the log, to a day |
| The verdict log's runs, and its index of IDs | Runs are merged at 2,048. The index is paged by time, and read back on demand, so a late twin costs a read |
| The last 100 closed gaps, for `dismiss --all` | They are those past the lane's frontier, and not past the shards |
| The 256 seconds in which drops are counted | Two seconds that share a slot only let more drops keep their keys |
| Receipts, and the wait for a change's marker | They go by the lane's own time |

## Affected, and left

| What | Effect |
|---|---|
| Repair reads 40 MB/s for each log | A node that restarts with 60 GB in one log checks it for 25 minutes, unless it is trimmed first. `can-stop` says no for its partners meanwhile. The pace protects live syncs, and no faster one was measured |
| A lane remembers an emitter that has ended until the log is trimmed past it | Ten minutes at 200 restarts a second are 120,000 entries in memory and in each head. Idle checkpoints already allowed 18 minutes |
| A lane's head does not say where its last dismissal is | After a failover, a shard that is out of memory looks for relief up to the end of the backlog. See [N2901](bugs/N2901-small-nodes-that-fall-behind.md) |
| Expired verdicts stay for 20 minutes, against replays | A twin that trails by 3 minutes, with a checkpoint of 18, is just past that. It needs a retention of under 21 minutes |
