# N38: after the upgrade, a post that was never taken was acknowledged as a repeat

State: fixed

**Found by** a model that was asked to break the fix of [L6](L6-keys-and-names-fill-lanes.md), on real processes.

**How it showed.** An earlier release had taken a source's number 1 before its number 0. After the upgrade and a trim, number 0 got 200 as a repeat, and was lost with no gap.

**Cause.** A receipt had no first number. That mattered only after 10,000 other sources until L6, which turns an old log's ended sources into receipts at the first trim.

**Fix.** Receipts keep it.

**Tests.** `RetriesTest`.

**Cost.** 1 MiB more for each lane, at most. Receipts that an earlier release wrote still lack it.
