# N180: after `vouch --restored`, readers of the verdict log silently skipped later violations

State: fixed

**Found by** a model that tested restores on real processes.

**How it showed.** A webhook that was added after the snapshot missed 145 of 250 violations from after the vouch, and `alerts --from` missed 148. Neither was told.

**Cause.** A cursor was an offset, and the restored log used its offsets again. Readers that were further on waited until the log had regained its old length.

**Fix.** The first entry after such a restore is a leap, kept among the log's stored values. From there on cursors are 10^12 further ahead of offsets (`Cursors`). A cursor that was leapt over leads to the first new entry.
No read is answered until the leap is committed.

**Designs that were dropped.** Skipping offsets in the log itself breaks the rule that a segment ends where the next starts. Filling with empty entries, as lanes do, needs a bound, and nobody knows all readers.

**Test.** `RestoredVerdictLogTest.aReaderThatWasFurtherOnGetsEveryLaterViolationOnce`, with two restores in turn. It failed without the fix. The first script passes.

**Cost.** One stored value, and no new format. The console's search crosses a leap by doubling its window, which takes extra reads: one search across a leap took 0.08 s on real processes.

**Since then** the log itself skips those offsets, for [N43](N43-restored-shard.md), and `Cursors` is gone.

**Left.** Readers are not told that verdicts were lost. A plain vouch for a disk that is in fact old makes no leap. 
