# Where held-back violations wait

## The problem

A failure that a silent source could have averted is a suspect. If the gap proves empty or is dismissed, its violation must still be reported. Those violations were kept in a hash table in memory, which
[stopped intake](bugs/W7-held-back-fills-memory.md). Three things happen to them: one is added, a late event cancels those of its keys, and the end of a gap releases many.

## Options

Only the last was built. The others' numbers are estimates.

| Option | Judgement |
|---|---|
| In the verdict log, beside the suspect | It would expire with its suspect for nothing. But the log is trimmed by wall clock and by size, and a release would read it back. Verdicts would no longer follow from the lanes' logs alone, and `check` has no log. Late events would need records there too |
| In a `SpillingMap`, as races are | Little new code. But 20 to 100 bytes each stay in memory for its indexes, a late event of a hot key brings all of that key's back, and checkpoints carry them uncompressed |
| Expire them after the log's retention | A change of that setting has no place in event time, so twins could differ |
| A compressed list with no index (`memory.Pile`) | Chosen |

## How it works without an index

- Violations are deflated in bundles of 64 KiB, which lie in the engine's pages. A checkpoint takes the bundles as they are, and holds them by a count until it has.
- Each bundle knows its latest time. The end of a gap, or a late event, reads only the bundles from its start on. So what old gaps hold back costs a new one nothing.
- Up to 1,024 late events are gathered and applied in one pass, also before a digest, a checkpoint or a release. Each violation carries the number of late events before it, so when that pass runs changes nothing.
- Each violation has the position of its step. A table could be copied to both sides of a split and merged by key, but a list would double each time. The first idea, any position inside the shard that made it, was wrong:
  twins that split at different times would put it on different sides, and one survivor of each could lose it.
- Races kept their own table of the held-back violations that they bear on. Such a violation can never be reported, so it is now not held back at all.

Released violations wait in another pile until the verdict log takes them, so a release needs no memory either.

## Figures

Three nodes of 512 MB on four cores, and 20,000 timeouts a second with UUIDs for keys, under one silent source. One run each.

| | Before | Now |
|---|---|---|
| Bytes for a violation, in each twin | 320, in memory | 77, and on disk once memory is full |
| Intake | Stopped at 758,000 | Went on to the end, at 1,500,000, with a lag under 0.8 s at each reading |
| After one node was killed, and the gap dismissed | | All 1,500,000 violations were listed, each once |
