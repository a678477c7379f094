# N158: simulator seeds that fail in ways that had not been traced

State: partly fixed

**Found by** the simulator, in two runs of about 3,800 and 6,000 new seeds. About one seed in 350 failed. Most are needless doubt, like [N130](N130-proofs-through-readers.md) and [N157](N157-clock-gaps-that-no-fault-explains.md), and one is [N156](N156-partly-late-reader-fails.md). These are the others.

| Seed | What it showed | Cause |
|---|---|---|
| 83002657 | A false violation | [N230](N230-overflow-in-a-race.md) |
| 83001170, 83003595, 82003377 | A scout's violation was also a suspect | The engine doubted more at a gap's start than the scout allowed for: [V23](V23-violation-or-suspect-by-chance.md) |
| 83005225 | A held-back violation was not released | It was the suspect of a race, and passes since the search for races was mended |
| 83006124, 82000002, 82000437, 83005946 | The same, or needless doubt | The gap for a guess of the time began at a frontier that outages had held back for 40 s. It now begins where the time was last sure |
| 83005592, 83005044, 83002452 | A needless withdrawal, a wrong time, a needless gap | Clocks: [N157](N157-clock-gaps-that-no-fault-explains.md) and V17 |
| 83000648 | A held-back violation was not released | The oracle was wrong. The rule was removed while the gap was open, and a removed rule forgets all that it holds |
| 82001541 | A withdrawal that the oracle did not allow | The oracle was wrong. A newcomer's event was accepted, but its bound reached before the violation, so it rightly withdrew that |
| 83005295 | A held-back violation was not released | See below |

**The oracle's two changes.** It no longer demands the violation of a suspect whose gap lasted until its rule was removed. Keeping those would keep memory that a removal is meant to free, and the late events that could
avert them may no longer be declared. And it allows a withdrawal from the earliest time of an event that a fault allows to be late, and whose source the rule has reported late then. It already allowed doubt from that time.

**Test.** Those seeds are in `seeds.csv`, and pass with no excuse.

**Left.** In 83005295 a source was moving to another lane, which failed over before it had logged the hello. The source's host then lost power. That lane first heard of it from the adopted spool, and began its `died` gap at its own frontier,
which outages had held 12 s further back than need be. That errs only towards doubt. Taking the old lane's gap for enough was not tried, as a wrong guess there is a false violation. That seed now has another history. Seed 6000021000, in `seeds.csv`, shows the same: two lanes close the adopted spool, and one starts its gap 7 s earlier.

Of 1,200 new seeds from 92002000, 1,196 passed. Three broke `SCOUT_AGREES`, which is V23, and 92002535 had a guess of the time that no fault explains. That one was not traced. Nor was 91003123 without `SOURCE_HOST_LOSS`, `SOURCE_OVERFLOW`
and `OVERLOAD`, in which an earlier build did not release what a newcomer's `clock` gap held back.

A run of 10,000 new seeds from 94000000, of which 9,966 passed, found N311, N312, N314, N315 and N321. 23 of its failures were V23. Four had a guess of the time that no fault explains. One, 94003368, is [N371](N371-stop-on-a-slow-network-taken-for-a-rate.md).
The numbers of the other three were not kept, but a search with only such faults found [N372](N372-queued-probes-end-a-trial.md). Seed 92002535 had come to pass with another history, so it could not be traced.

Seed 94000584 had a needless suspect. The gap for a guess began 17 s too early, at a frontier that outages had held back, since only the first lane's own node was asked when the time was last sure, and it no longer knew.
The leader now states that with its guess, and every node keeps it (`Guess`). `GuessedTimeTest.alsoIfOnlyOtherNodesThanTheFirstLanesKnowWhenTheTimeWasLastSure` shows it.

Seed 96001353 leaves a suspect where every order of a race fails, under the gap of a silent source whose later events were refused. It is [N744](N744-late-event-cancels-an-earlier-violation.md).

Of 10,000 new seeds from 97000000, 9,983 passed. Nine failures were V23, one was V5 and one N415. Six were not traced: four leave a suspect where every order of a race fails, one withdraws a true violation after a `clock` gap,
and in one the oracle finds no gap for a newcomer's refused event, after a guess of the time that was far behind. One of each kind is in `seeds.csv`.

The withdrawal is [N743](N743-clock-gap-after-a-guess.md), and the missing gap was a fault of the check: [N742](N742-check-misplaces-refused-events.md).

Of 3,000 new seeds from 120000000, 2,998 passed. 120000982 had a guess of the time that no fault explains, and 120002073 left a suspect where every order of a race fails. Neither was traced.
Seed 122000925, among 1,200 more, left such a suspect too. All three are in `seeds.csv`.

Of 400 new seeds from 150000000, at `e26fe77`, 399 passed. 150000104 is [N1040](N1040-a-stalled-reading-counts-as-a-retry.md).
With the sieve on, 399 of 400 from 151000000 passed. 151000390 has a scout's violation and a suspect under a `clock` gap for one step. The sieve is not at fault. With it the seed has another history, in which the suspended source has one more hold of that key,
whose bound of 1 s spans the deadline. An engine with no sieve makes the same suspect of those three events and that gap. Since [N811](N811-violation-and-suspect-at-a-gaps-end.md), such a bound makes no race.

**Three seeds that failed once, and then passed with other histories,** were replayed at the commits where they had failed. None gave a wrong verdict.

| Seed | At | Cause |
|---|---|---|
| 1000000136 | `b7457541` | After an overload, busy links made node after node count as slow. Logs began 76 handovers, and copying them took up to three quarters of all bytes sent, which kept the links busy. The cluster was 113 s behind after 140 s. With only `FitnessReview` taken from `bff19e65`, the traffic is the same up to 20 s, no log is then copied, and it catches up at 39 s |
| 8211 | `eb5cffdc` | [N835](N835-time-set-with-a-wide-error.md). It passes there with only that fix, but the fix also changes its history |
| 62000376 | `506a0f97` | The oracle was too strict. The new leader had the votes of four restarted nodes, and a one-way cut kept it from hearing the fifth. Emitters gave the time only within 3.8 ms, where 2 ms are needed, so it rightly guessed. The oracle refused that because some node still had the time. It has not been changed |

Of 300 new seeds from 161000000, 298 passed. In 161000002 a scout's violation is the engine's suspect, under a `died` gap whose types only read in that state. 161000052 has a `clock` gap that no fault allows.
The first is [N1240](N1240-harmless-race-inside-a-harmless-gap.md). The second has the cause of [N1022](N1022-a-vote-with-a-negative-trip.md), and passes on the same commit once a vote with a negative trip is refused. No verdict was false in either.

**Four later seeds** are explained. Only the third had a wrong verdict, from a bug that level 2 fixes.

| Seed | At | Cause |
|---|---|---|
| 12720010118 | `131b461c` | The oracle. After several losses of power a leader rightly guessed the time, at 27.040 s, and lost power 3 ms later, before any answer. It had saved the guess, which the cluster heard of at 37.5 s. The oracle asked what faults explained it then. It now also asks when the guess is made |
| 12720008107 | `bfb054c0` | The simulator. A fake disk prices an operation when it is asked for. 13 s after a slow spell had ended, one kept file still had 50 operations worth 7 s, and the backtest's read waited behind them. It is [N6952](N6952-backtest-reads-behind-a-slow-disk.md) |
| 10610000024 | `276d07ae` | [N2806](N2806-forms-take-two-bindings-in-the-wrong-order.md), at level 1. Under `no e4(a = other) after e4`, one event with equal `a` and `other` both starts the instance and fails it, at 9.9 s. The cluster left level 1 at 12.3 s. Five later commits pass, with another history |
| 62000310 | A patch of `a6363de1` | [N1323](N1323-guess-without-a-loss-of-power.md), which is fixed. It is in `seeds.csv` with no excuse, and was not replayed at that patch |

**Seed 6700112 is open,** at `00940112`. It has a needless `clock` gap and no false verdict. Node 0 takes the time over a link that is 42 ms slower one way, and then leads. 0.4 s after that delay ends, the other nodes report that its answers push them ahead,
and `ClockKeeper.hearPushed` makes that a guess. That the push is the 21 ms by which the delay had shifted the time is inferred, and was not measured.
The guess is at 18.6 s, but its gap starts at 9.2 s, since such a guess does not say when the time was last sure. So failures from then on stay suspects, which breaks `HELD_BACK_IS_RELEASED` too. Its line in `seeds.csv` excuses both, for suspects that name that gap.

At 00940112, seed 6820001108 has `window:` suspects of a line that fails whatever the windows hold, with bounds of 0.2 s. It was not traced.
