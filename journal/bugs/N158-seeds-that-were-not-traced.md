# N158: simulator seeds that fail, and were not traced

State: open

**Found by** the simulator, in two runs of about 3,800 and 6,000 new seeds. About one seed in 350 failed. Most are needless doubt, like [N130](N130-proofs-through-readers.md) and [N157](N157-clock-gaps-that-no-fault-explains.md), and one is [N156](N156-partly-late-reader-fails.md). These are the others.

| Seed | What it shows |
|---|---|
| 83002657 | A false violation, which was [N230](N230-overflow-in-a-race.md) |
| 83001170, 83003595, 82003377 | A step is the scout's violation, and a copy also publishes it as a suspect of a source that fell silent or died. It may be the rest of [V23](V23-violation-or-suspect-by-chance.md), whose claim keeps that suspect out of the log |
| 83000648, 83005225, 83005295, 83006124 | A violation that was held back is not released |
| 82001541 | A withdrawal that the oracle does not allow |
| 83005592 | Another, which was part of [V17](V17-needless-withdrawals.md) |
| 83005044 | Cluster time ends 206 ms behind, with no gap, which was [N157](N157-clock-gaps-that-no-fault-explains.md) |

**Test.** Those seeds are in `seeds.csv`, as are the ones with needless doubt that were not shown to be another bug. None has a scripted test yet, so another change may hide it.
