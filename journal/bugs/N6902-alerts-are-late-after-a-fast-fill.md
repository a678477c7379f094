# N6902: alerts are late after a fast fill to 200M instances

State: open

**Found by** a model, in [the runs of `bench/listing`](../open-instances.md#at-200m-instances).

**How it showed.** Three nodes on one machine took 200M instances in under 40 s. For the 85 s that followed, at 20,000 events/s with half of them on random keys in tiles, alerts had a p50 of 1.7 to 2.8 s and a p99 of 2.9 to 4.1 s. That held in three runs, with or without listing. At 20M instances p99 was 0.8 s. How long it lasts is not known.

**Cause.** Not known. The guess was folds of tiles at full speed, but `a63be05f` spreads those out and gave the same. There the rule's lag was 0.9 s in three samples of five, and 1.7 and 1.9 s in the two in which `status` listed waits. So some of the delay may come after judging, in the verdict log's sync or at the reader.

**Fix.** None. First time a probe's stages, and the disk's syncs, in those 85 s.

**Test.** None. `bench/listing 200000000 16g 15` shows it.
