# Moving instances between the rings and the engine

## The problem

The [sieve](sieve.md) steps most instances in its [rings](ring-store.md), and only the engine raises verdicts. So an instance must be able to
change tiers at any cut, both ways, and nobody may be able to tell: not a verdict's ID or evidence, not `inspect` or `status`, not the scout, not a
twin that has the instance in the other tier, and not a node that reads a checkpoint with the sieve off.

The prototype had one third of this. It could give the engine an instance. It could not take one back, so one dropped event left the busiest
account in the engine for ever, and 70% of events were forwarded. Its digest was of the rows that it had written. Its list of the engine's keys
was a map on the heap, which no checkpoint had.

## What was chosen

**A ring's row is only another way to store instances,** as a guest's annex was. The rings are inside the engine, and every reader of the
engine sees them: `find`, `glimpse`, `forEachContaining`, `forEachDue`, `digest`, `holdsNothing`, `rows`, `stats`, `sampleRows` and `snapshot`. So
checkpoints, donations, merges, recovery, `inspect`, reports and the scout did not change by a line. Only events and timers do not reach the rings.

| Question | Chosen | What lost, and why |
|---|---|---|
| One cut or two? | One. An instance moves as it was at its rule's cut | The prototype's engine trailed the sieve, and adopted rows with steps from its own future. No digest of the engine at a cut can then ignore tiers, and a checkpoint needs the forwarded events that wait, and a second set of offsets |
| Which keys does the engine have? | Ask its own index, and the maps of races and gaps | A marker row in the rings for each such key: no second look-up, and saved for free. But it takes 33 bytes a key, where an instance on disk takes 4.3. And a checkpoint without markers would need them all made before the first event |
| | | A Bloom filter over the engine's keys, rebuilt by a sweep. Timers and the tidier move rows between pages during a sweep, so it could miss one |
| What moves together? | One rule's instance | All rules of a key. One rule that lags or is noisy would take its whole family to the engine |
| What is the digest? | The engine's own sum, so twins agree whatever their switches | A digest of a sixteenth of the keys, to save time. It finds a sixteenth of the faults, and `holdsNothing` reads it too |
| What does a snapshot have? | The rings' rows in a chunk of their own that describes itself. It restores into rings, or with the sieve off into rows | The engine's format, one instance at a time. That costs more for each event than the whole sieve: see [the store](ring-store.md#snapshots) |
| Do a restore's other rows go to the rings? | No. They expire where they are, or come back at their next event | It would need to know what races and gaps keep, which the older formats state only at the snapshot's end. A sweep afterwards would cost about four times what letting a row expire does. Neither was built |

The two lost options about the engine's keys, and the digest's, were rejected on paper.

### The digest

The engine's digest of a rule is a sum over its instances of a weight, from the keys and variables, times a factor, from the state and deadline.
It happens to be linear in each variable and in the deadline. So for a ring with one timer and one number, four sums (of the keys' weight, times 1 or the
time, times 1 or the number) give every rule's share, whether one rule has the row or fifty. `DigestTerms` has the formula once, for both tiers.

An instance in a ring expires unread, when its rule's cut passes its deadline. Its digest is then the ring's sums less those of the pages
that have expired for that rule, and less a correction for the one or two pages that the cut is inside. Those are read only when a digest is asked
for, every 5 s: under 1 ns an event, and under 3 ms a time with 50 million instances.

### Merges

A binding with readers covers a range of positions, so two snapshots may both have it, in different tiers, and one may have a race for it
that the other lacks. Such a row always goes to the engine, and a repeat is looked for in both tiers.

## How it is tested

| Test | Moves | Demands |
|---|---|---|
| `TiersAreInvisibleTest` | Random instances both ways at random cuts, under random rules and edits. Snapshots stay open meanwhile. Shards split and merge, with overlapping ranges, with rings on some sides only, and with no memory at all | The same verdicts as JSON, instances, evidence, digests, counts, glimpses and due lists as a plain engine |
| `SieveIsInvisibleTest` | The same behind a real sieve, under races, drops and gaps, while memory comes and goes | The same verdicts as JSON |
| `RingStoreTest` | Hundreds of thousands of rows | The engine's digests and counts, memory, snapshots under change |

1,500 further seeds of each of the first two found nothing. Nor did their first run, which is worth a doubt: of 300 sets of random rules only 28 had a rule
that could share a row with one of fewer keys, so a quarter of the seeds now use rules that are written to.

Ten faults were then planted, one at a time. Seven were caught. Three passed: a restore that keeps the writer's slots, a page's least
time that does not reach the pages before it, and rows given to an interrupted rule when memory is full. Each of those has a test now.

`OldDataFoldersTest` was run with the sieve on, and the folders of all three releases opened under it. One of its 24 cases failed that day, with the sieve off too.
