# One judge of doubt

## The problem

Gaps, races, windows and look-ups each have an analysis of their own, in about 24,000 lines, and a fifth one guesses where two of them meet. They breed wrong verdicts, such as [N5900](bugs/N5900-late-gap-renews-an-ended-mark.md) and [N5901](bugs/N5901-partly-late-event-passes-for-one-more.md).
Races are also replayed before anything has failed, which makes posts about seven times as dear for a shard as tagged events.

The proposal was one judge: a function of a rule, a key's remembered steps and the gaps, called only when a step fails. It was to replace all four, if it passed a gate.

## The result

**Decided: the judge did not pass its gate, and is not shipped.** It is better at judging, but it does not replace remembering. In its simple form an instance under a gap takes over 72 bytes. The form that could keep to them saves only about 5,000 lines.
Its 2,000 lines and its harness are [a patch](one-judge/the-judge.patch) to the engine's tests. None of it guarded today's engine beyond what `EveryHistoryTest` and the property tests do, so none stays.
Every figure for it is from a model, in which the reference interpreter stands for the rows.

| Line of the gate | If a key in doubt remembers every step | If it remembers only what its row has |
|---|---|---|
| No false violation | None in 112,500 slices, or in 1,200 long traces | None in the same slices |
| No failure without a verdict | Each failing step gets one. Reports of drops and late events are not built | The same |
| No floor of `EveryHistoryTest` lowered | All 42 hold | All 42 hold, with the lemma for counts |
| A hot key under a gap keeps up | 0.5 to 0.9 µs an event, where the engine takes 13 to 20. **But its failures are then suspects, also with no gap** | Needs the engine's lemma for sums |
| An instance takes at most 72 bytes | Unchanged with no doubt. **Under a gap, 3 to 800 more, and a key and an index entry.** Ordinary traffic then costs up to 13 times as much | Unchanged for most keys. It needs the engine's marks to know which |

So the simple design fails the gate, and the design that may pass keeps most of today's code:

| Lines | Today | With the judge |
|---|---|---|
| Following cases through gaps and drops: `Case`, `Replay`, `IntervalEvaluator`, `Edges` and the like | 3,900 | Gone |
| Replaying races: `SliceReplay`, `Scenario`, `Orders`, `StoredTimes` and the like | 4,000 | Gone |
| Doubt in windows and look-ups | 1,300 | Gone |
| Deciding what to remember: `Marker`, `Deviations`, `Presumption` and the like | 1,800 | Stays |
| Lemmas for sums and counts: `Margins`, `Commutation`, `FailureAdvancingTypes` and the like | 2,000 | Stays |
| Finding races | 1,100 | Stays |
| Timelines, reports, held violations, withdrawals, maps and formats | 9,500 | Stays |
| The judge | | 2,000, and a guessed 2,000 to join it |

That saves about 5,000 lines, and not 24,000. Files were sorted by reading.

## How it judges

A *possibility* is an instance for each level, with ranges for its deadline and variables, and a count of failures that no violation stands for. There are three moves: a known event, an unknown one, and a timer.
A summary moves on by one known event at a time, in every order that bounds, sources and tags allow. A failure is a violation if every possibility has one to spare.

| Cause of doubt | What the judge is given |
|---|---|
| A race | Two events that neither precede |
| A drop | An event whose fields may be anything. Rows that take it with made-up fields say which steps to judge |
| A gap | A stretch of unknown events |
| A look-up | An event with several choices of fields, which may also be another key's |
| A window | Entries that all possibilities share, of which each has had some |
| An adjustment | The text in force at each step |
| Over 8 racers, or over 100,000 moves a second for a key | Those events become a stretch of unknown ones |

Which move comes next follows from the slice alone. So steps may be folded into the summary at any time, or never, and no verdict changes. The test checks that on every slice.

## Violations

`OneJudgeTest` with `-Dseeds=500` has the slices of `EveryHistoryTest`. These are the percentages of certain failures that were violations, with the worst row in brackets.

| Mishap | Engine | Judge, every step | Judge, from rows |
|---|---|---|---|
| Races | 96.6 (87.7) | 98.6 (93.5) | 98.6 (93.5) |
| Drops | 95.1 (84.1) | 100.0 (99.6) | 100.0 (99.6) |
| Closed gaps | 88.4 (75.7) | 99.3 (97.0) | 98.1 (95.1) |
| An open gap | 80.9 (55.7) | 97.5 (90.5) | 97.1 (90.5) |
| All | 78.1 (61.4) | 98.5 (96.6) | 98.4 (94.8) |

Four rows are ties. The judge was mended on those seeds, so 2,000 new ones from 70,000 were run afterwards. They gave 87.0, 98.5 and 98.3 in all, and the judge led in each of 45 rows.

The model of rows is kind to the judge. A rule with several levels, windows or look-ups remembers every step in doubt, and so does a key from its first race or drop on. Slices have at most seven events, so few stamps are overwritten.

Long traces have 50 events of several keys, with tags and lifts. Each violation was checked against ten true histories. Of about 9,900 failures in 600 seeds, the engine made 9,484 violations and the judge 9,634. With drops and a gap it was 7,558 and 8,994.

## Cost

`CostOfDoubt` gives both the same 400,000 events, with bounds of 1 ms. These are µs of one thread's CPU for an event, from one run on a machine with two to five times as much load as cores. Like runs differ by up to a half.
The judge's figure is for folding alone, without rows, maps or encoding, in code that is not tuned. The gaps are of all types: one that ended a second ago, and one that is open.

| Traffic | Engine: none, past, open | Judge: none, past, open | Summary under the open gap, estimated bytes |
|---|---|---|---|
| Tallyfin | 2.3, 2.1, 1.9 | 2.7, 4.8, 17.6 | 34 |
| A saga of five steps | 0.5, 1.3, 0.9 | 0.6, 2.1, 11.8 | 75 |
| Heartbeats | 0.2, 0.4, 0.4 | 0.7, 0.9, 2.4 | 3 |
| Untagged hand-offs, of which 30% race | 1.2, 6.7, 7.3 | 0.9, 1.6, 6.0 | 5 |
| Wallets with Zipf keys | 1.7, 5.8, 8.5 | 2.7, 3.5, 11.2 | 30 |
| One wallet with 100,000 events a second | 4.2, 13.5, 20.2 | 1.1, 0.9, 0.5 | 73 |
| `at most 100 times in any 10s` | 3.6, 3.2, not timed | 2.5, 9.9, stopped unfinished | 700 |

A new rule's past is a gap by default, and a mass loss puts every key in doubt. So folding every step would slow a shard just when it is behind. Where races meet a gap, folding is already the cheaper.
The engine has a cliff there, which a rule's default past is enough to reach. In its profile of the wallets, following cases took 59% and replays 17%, each spread over many small parts.

## Races only after a failure

Tallyfin's five rules ran on two shards at 50,000 events a second, twice each, alternately.

| Events | ns an event | MB at 1.55 million rows |
|---|---|---|
| Tagged, with bounds of 2 ms | 835, 933 | 95 |
| Untagged, with bounds of 50 ms, as posts are | 5,746, 6,829 | 160 |
| The same, if [the sieve only logs a race](one-judge/races-only-logged.patch) | 1,890, 1,789 | 102, without the log |

The last is a bound, and is unsound: nothing reads its log, and later events do not look for their keys in it. It gave the same 444 verdicts.

**Trying orders is only 3% of that cost, and the whole replay 12%.** The rest is handing the key to the engine, finding its events again, and storing, finding and expiring what is kept. So a lazy replay behind today's maps would gain little. The gain is in a race never leaving the sieve.

That is hard with today's analyses. Gaps must hear of each moment at which a key's orders come to agree, so the start of a gap would have to replay every logged race at once. The judge needs no such moments, because it is given the gaps when a step fails.

## What failed

| Try | Result |
|---|---|
| [Leaner replays](one-judge/leaner-replays.patch): no streams, no second decoding, and no sharing for keys that are only due | 24% fewer bytes allocated, and 7,230 to 6,861 ns, which is within the noise. It was taken out |
| Forgetting a race's failure as soon as its bound had passed | Lost violations where one wide bound spans several narrow ones. It is now kept for 2 s |
| Joining all possibilities with equal states and counts | A timer that starts itself mixed a fresh failure with an old one. That was the last floor to be missed. Keeping them apart also raised machines under closed gaps from 91% to 99.8% |
| Letting a possibility with no loss cover one with a loss, and then replacing it by the row | **False violations**, in 8 slices of the model of rows. The two kinds must be kept apart wherever steps are forgotten |
| Rows alone, without the lemma for counts | One-line forms under closed gaps fell to 96.4%, below their floor of 98.5 |
| A crowd of sums as unknown events | The total may then have overflowed, so a plain overdraft ten seconds later is a suspect. `butAPlainOverdraftOfItIsOnlyASuspect` shows it |

**A wrong guess:** that windows, look-ups and tags would sink it. They needed under 200 lines in the judge, and windows gained the most.

## What a switch would take

No part can go alone. Races without gaps would keep `Edges`, and must then still be replayed early. Gaps without races would keep both ways of stepping over ranges.

1. A store of histories by binding, with a codec, that holds a parent's events once. Old cases and races load as any state.
2. The sieve logs a race, and takes its steps. A log's page is dropped once its rules' timers have run out, if no gap met it. Otherwise it is folded.
3. `Tracker` asks the judge where it now opens a case. Marks become histories. `Margins` and `FailureAdvancingTypes` are asked first.
4. What the judge lacks: which gaps each possibility rests on, for held violations and dismissals; late events; gaps that unsettle the order; longer timers and replaced texts; new keys; and over 64 triggers.
5. The scout, `inspect` and twins' digests, and about 9,000 lines of scenarios that expect today's exact suspects.
