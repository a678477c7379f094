# The sieve

[The engine](../docs/contributing/engine.md#the-sieve) says what the sieve does. Up to commit ccd6ff20 it was behind `-Dslicewatch.sieve=true`. That switch went once the fault check had passed with it,
since no workload that was timed was faster without. Tests and `microbench` still make engines without a sieve, as its oracle.

## The problem

An event cost 7 µs of server CPU, and two thirds of that was in the shards: the sort by time, the search for races, and a row for each rule. Tuning rows had gained a fifth. But 99.9% of steps fail nothing, race with nothing and are in
no doubt. A prototype that kept those from the engine cost 0.41 of the CPU in real nodes. It had fixed keys, one number, no restarts, no rule edits, no scout, and evidence with fields missing.

## The design

**To the engine, the sieve is another shard**, whose bindings have no race, case or mark. Verdicts already do not depend on how bindings are shared among shards, so they do not depend on which are in the sieve. That is the whole
argument, and it says what to ask. From the gaps: what would an engine with no case and no mark want to see (`GapHooks.interestInUnkept`)? From the races: which pairs of events would the search follow (`RaceTerms`)?

| Question | Chosen | Lost, and why |
|---|---|---|
| Where does it run? | Inside a pass of the inbox, so that both tiers have one cut | Ahead of the engine, by epochs, as the prototype did. It sees each event once, but checkpoints, `inspect`, digests and the scout all need the state at one cut |
| What does a lane send? | Today's batch, to both tiers | Fixed-width records without the fields that a family does not read. They are cheaper to read, but evidence would have to be fetched from the lane |
| Who has a key? | One tier for each rule and binding. Every operation takes a mask of a family's rules | One tier for each key. Then a rule that lags, is noisy or is edited takes its whole family to the engine |
| How is that known? | By asking the engine's own index, where a row lacks the rule's part | A list of the engine's keys, which a restore would have to rebuild |
| What runs a guard? | `Frame.step`, as in the engine | Linear forms, which are a second meaning of the language |
| A race stops the engine short | Undo the keys that are now ahead, and take them again | Plan first and write afterwards. The second visit to each row missed the cache again: 27% of the pass |
| Notices | A pass ends at one, and the events that may have come after a gap's start go to the engine | Everything goes to the engine while a notice is near: with 40,000 sources one always is |
| Where does (account, hold) lie? | By its hold, in the row per hold, for versions that start with the sieve on | By its account, as a family of its own. See below |

Families, moves and sums are in [moves](moves.md), and handing over in [the seam](seam.md). The figures below are from before keys were stepped in [columns](columns.md).

## What each step gained

`microbench/run sieve standard RATE WARM SECONDS` times one copy of four shards, with 100 racing stories a second. The machine was shared and equal runs differed twofold, so each figure stands beside the prototype's, run at the
same moment on the same cores. State was still growing, which costs the index about a tenth.

| Step | ns an event | The prototype | Ratio |
|---|---|---|---|
| Plan, then write | 1,797 | not run | |
| Write at once, with an undo log | 1,274 | 285, minutes later | 4.5 |
| Keys with one event in runs of one type, a loop for each link of the look-up | 1,420 | 458 | 3.1 |
| Sums added in any order; the table that links keys fetched ahead | 986 | 286 | 3.4 |
| (account, hold) in the row per hold | 922 | 385 | 2.4 |

The first version was hardly faster than the engine, at 1,274 ns against 1,515. Three guesses were wrong. Every hot method was compiled. Wider inlining, and no unrolling, each changed under 6%. Smaller windows, to stay in the
cache, were 30% slower. What showed the cause was running the prototype beside it: **one operation on a row cost the same in both**, about 330 ns, and this did 2.3 of them an event where the prototype did one.
Leaving (account, hold) where it was had looked like 100 ns and one risk fewer.

## In real nodes

Four idle nodes of four cores took 1,000,000 events/s from 20,000 sources, for 15 s after 45 s, so the state was not full. The last release and this code with the sieve on ran alternately, three times each, and every verdict was right.
The difference includes the other changes since that release, and two of the three runs with the sieve used `shared-sender`.

| CPU-s per million | Release | With the sieve | Ratio of medians |
|---|---|---|---|
| The whole server | 6.76 to 7.39 | 5.24 to 5.75 | 0.78 |
| Shards | 4.13 to 4.50 | 2.56 to 2.84 | 0.60 |

The aim was 0.4 for the whole. What is not in the shards costs 2.8 by itself, which is 0.4 of the release, so no sieve can reach that alone.

## The roofline

On this machine a miss that overlaps others costs 15 to 25 ns, and one that does not 250 to 340. An event needs one operation on a hold's row (2.8 lines) and 0.3 on an account's, and is read twice, in two shards (1.6 lines).
That is about 110 ns of memory for one copy, and the prototype reaches 286. The product's 2.4 times that divides as follows.

| Part | Share | Why the prototype has less |
|---|---|---|
| Keys with one event: find 10, step 8, write 10, index 8, asking the engine 6, gathering 8 | 50% | Its moves are linear forms and its rows have one layout. It keeps no digest that ignores tiers |
| Decoding and hashing batches, at 52 bytes for each event and family | 16% | Its lane sends fixed-width records |
| Keys with several events | 13% | Its readers share the sum's look-up |
| The engine, for 0.02% of the events | 8% | The same |
| Linking keys | 5% | Two bitmaps |

## Bad weather

Every variant gave the same verdicts, digests and counts with the sieve as without. These are at 150,000 events/s, where the costs of each pass and each story weigh more, and the standard workload took about 1,200 ns.

| Variant | Sieve | Engine | Forwarded |
|---|---|---|---|
| `lagging`: the rules that use `close` wait 5 s in every 10 | 1,214 | 1,801 | Under 0.1% |
| `drops`: one event in 10,000 is lost | 1,186 | 1,850 | 24% of the total's, 7% of the closed accounts', 0.1% of the others' |
| `untagged`: bounds of 50 ms | 2,071 | 3,042 | Up to 0.2% |
| `gaps`: a source is silent every 2 s | 5,227 | 6,068 | 37% of the total's, under 1% of the others' |

**Wide bounds.** At first an event that could be off by over 67 ms sent its key to the engine, so that no deadline in the rings could hold a cut back for long. But an overloaded cluster reads its clocks badly, so then every event did,
in windows of seconds: being behind made more work. Now each deadline is compared with its own error, and one with a wide error is handed over only as it falls due.

**Frequent parents.** A parent's event asks each page of its family for children. `FamilyTerms.weighParents` stops the rings growing at the size at which that costs what the steps do.

## How it is tested

`SieveIsInvisibleTest` runs random rules, races, drops, gaps, late events and edits with a sieve and without, while rules lag and shards restart and split. It compares verdicts as JSON, and digests at equal cuts.
It found [N855](bugs/N855-expired-mark-makes-a-mark.md), in the engine. The simulator's shards use it too.
One run of `bench` on three real nodes, at 40,000 events/s, killed a node and restarted it with the sieve off, so that twins differed. Every verdict was right, and no node logged a digest mismatch.

## What is left

- **A busy total in doubt** still costs 15 µs a step if the gap may hold an event that is no sum. See [churn and stragglers](churn.md).
- **Turns are not bounded by 20 ms.** A pass takes its whole window, of up to 65,536 events and their surroundings. The longest took 19 ms at 300,000 events/s with the state full, and 130 ms of wall time on a shared core. Wide bounds make windows larger. A close hands its children to the engine, so it costs more the more there are.
- **Wide bounds are decoded three times**, as look-ahead, as due and as look-back, since a pass covers 100 ms and looks 100 ms either way. Passing less often would trade that for latency.
- **The twin repeats the hashing,** and so does the account's shard. A lane could send the hashes, for 8 bytes a key.
- The engine keeps all steps of rules with several levels, text variables, stored times or computed deadlines.
