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

## Telling readers

A reader that crossed the leap was not told that it might have missed verdicts. The same held for a part of the log that an operator gave up.

**Fix.** Each page says where the log's latest loss ends, and the log counts as complete only from there. So what reports expired verdicts reports these too: `Slicewatch-Skipped`, `alerts`, and a destination's notice, whose cause is `lost`.

**Tests.** `RestoredVerdictLogTest.onlyAReaderFromBeforeTheRestoreIsToldThatVerdictsAreMissing` and `CourierTest.aLossOfDisksIsReportedOnceAndWhatIsKeptIsDelivered`.

**Cost.** A number in one message. A reader that had in fact read everything is told too, since no disk says where the lost part ended.

**Left.** Only what no design can know: a plain vouch for a disk that is in fact old makes no leap. The operator has said that nothing is missing, and the only disk that knows better is away.
