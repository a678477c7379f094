# N415: one violation was reported with two totals

State: open

**Found by** the simulator, in one of 10,000 seeds. It has not been tried on real processes.

**How it showed.** Two copies gave one ID to a violation of a rule that counts. Its message was `total 171` in one, and `total 1555` in the other, whose evidence had an event from after the failing step.

**Cause.** Not traced.

**Test.** Seed 97007390, in `seeds.csv`.
